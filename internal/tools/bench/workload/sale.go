package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/tools/bench/checker"
)

const (
	// Preloading and the final scan divide a sale into this many key ranges.
	chunkCount       = 128
	sectionsPerChunk = sectionCount / chunkCount
	bulkConcurrency  = 16
	loadRecordCount  = 2048
)

// Options describe a Sale.
type Options struct {
	// Prefix starts every key. It holds no partition separator.
	Prefix string
	Mix    Mix
	Seed   uint64
	// PreloadBytes is the size of the preloaded keys and values.
	PreloadBytes int64
	// SeatRowCount, if set, limits each generator's rows of seats.
	SeatRowCount int
	Report       *checker.Report
}

// Sale is the data and traffic of one on-sale. It is preloaded, then its
// Generators run, then its final state is checked.
type Sale struct {
	Generators [GeneratorCount]*Generator

	options        Options
	layout         layout
	massExpiryTime time.Duration
}

// Execute sends a request and returns its response if it applied.
type Execute func(context.Context, *pb.Request) (*pb.Response, error)

// NewSale returns a sale whose keys are all absent.
func NewSale(options Options) *Sale {
	options.Mix.seatRowCount = cmp.Or(options.SeatRowCount, options.Mix.seatRowCount)
	s := &Sale{options: options}
	s.layout = layout{prefix: options.Prefix, mix: &s.options.Mix, cartsPerSection: 1}
	cartBytes := int64(len(s.layout.appendKey(nil, address{})) + valueBytes)
	s.layout.cartsPerSection = int(max(1, (options.PreloadBytes/cartBytes+sectionCount-1)/sectionCount))
	for id := range s.Generators {
		s.Generators[id] = newGenerator(s, id)
	}
	return s
}

// GetRange returns the range of the sale's keys.
func (s *Sale) GetRange() keys.Range {
	return keys.Range{Start: []byte(s.options.Prefix), End: keys.PrefixEnd([]byte(s.options.Prefix))}
}

// FindMiddleKey returns a partition boundary that halves the sale's preloaded
// rows in keyRange, or nil if there is none.
func (s *Sale) FindMiddleKey(keyRange keys.Range) []byte {
	var candidates [][]byte
	for section := range sectionCount {
		if key := s.layout.getSectionStart(section); keyRange.Contains(key) {
			candidates = append(candidates, key)
		}
	}
	if len(candidates) < 2 {
		return nil
	}
	return candidates[len(candidates)/2]
}

// SetMassExpiryTime sets when the holds of the mass-expiry mix start to
// expire. It is called before the Generators run.
func (s *Sale) SetMassExpiryTime(at time.Duration) { s.massExpiryTime = at }

// Preload writes the carts. It fails if the sale's range holds any key.
func (s *Sale) Preload(ctx context.Context, execute Execute) error {
	err := scanRange(ctx, execute, s.GetRange(), func(records []*pb.Record) error {
		if len(records) > 0 {
			return fmt.Errorf("key prefix %q already holds key %q; use another seed or prefix", s.options.Prefix, records[0].Key)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return runChunks(ctx, func(ctx context.Context, chunk int) error {
		for first, end := s.getChunkCarts(chunk); first < end; {
			records := s.makeCarts(first, min(loadRecordCount, end-first))
			response, err := execute(ctx, &pb.Request{Load: &pb.LoadRequest{Records: records}})
			if err != nil {
				return err
			}
			if response.LoadedCount == 0 || response.Version == 0 {
				return fmt.Errorf("load returned loaded_count %d and version %d", response.LoadedCount, response.Version)
			}
			s.markPreloaded(first, int(response.LoadedCount), ids.Version(response.Version))
			first += int(response.LoadedCount)
		}
		return nil
	})
}

// RowWriter takes the rows of one key range in order.
type RowWriter interface {
	WriteRow(key, value []byte) error
	Close() error
}

// ExportPreload replaces Preload for a store that starts from files. It
// passes the carts, which must get version, to a writer for each key range.
func (s *Sale) ExportPreload(ctx context.Context, version ids.Version, create func(chunk int) RowWriter) error {
	return runChunks(ctx, func(ctx context.Context, chunk int) (err error) {
		writer := create(chunk)
		first, end := s.getChunkCarts(chunk)
		var key, value []byte
		for cart := first; cart < end && err == nil; cart++ {
			key = s.layout.appendKey(key[:0], s.getCartAddress(cart))
			value = appendValue(value[:0], key, initialStamp, valueBytes, s.options.Mix.valueStyle)
			err = writer.WriteRow(key, value)
		}
		s.markPreloaded(first, end-first, version)
		return errors.Join(err, writer.Close(), ctx.Err())
	})
}

// getChunkCarts returns a chunk's interval of cart numbers, which count all
// carts of the sale in key order.
func (s *Sale) getChunkCarts(chunk int) (first, end int) {
	size := sectionsPerChunk * s.layout.cartsPerSection
	return chunk * size, (chunk + 1) * size
}

func (s *Sale) getCartAddress(cart int) address {
	size := s.layout.cartsPerSection
	section := cart / size
	return address{section % GeneratorCount, cartTable, section/GeneratorCount*size + cart%size}
}

func (s *Sale) makeCarts(first, count int) []*pb.Record {
	buffer := make([]byte, 0, count*(s.layout.getMaxKeyBytes()+valueBytes))
	storage, records := make([]pb.Record, count), make([]*pb.Record, count)
	for index := range records {
		record := &storage[index]
		record.Key = s.layout.appendKey(buffer, s.getCartAddress(first+index))
		record.Value = appendValue(record.Key[len(record.Key):], record.Key, initialStamp, valueBytes, s.options.Mix.valueStyle)
		records[index], buffer = record, record.Value[len(record.Value):]
	}
	return records
}

func (s *Sale) markPreloaded(first, count int, version ids.Version) {
	for cart := first; cart < first+count; cart++ {
		a := s.getCartAddress(cart)
		s.Generators[a.generator].carts.Preload(a.index, checker.Record{Version: version, Stamp: initialStamp})
	}
}

func runChunks(ctx context.Context, run func(ctx context.Context, chunk int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(bulkConcurrency)
	for chunk := range chunkCount {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return run(ctx, chunk)
		})
	}
	return group.Wait()
}

func scanRange(ctx context.Context, execute Execute, keyRange keys.Range, visit func([]*pb.Record) error) error {
	for start := keyRange.Start; len(start) > 0; {
		response, err := execute(ctx, &pb.Request{Scan: &pb.ScanRequest{Start: start, End: keyRange.End, Limit: loadRecordCount}})
		if err != nil {
			return err
		}
		if err := visit(response.Records); err != nil {
			return err
		}
		start = response.NextStart
	}
	return nil
}
