package recordsort

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"

	"github.com/klauspost/compress/gzip"
)

const gzipMagic = "\x1f\x8b"

// ErrGzip marks compressed input that is truncated or damaged.
var ErrGzip = errors.New("decompress gzip")

// openText returns the decompressed content of source. Unless file is nil, it holds the same bytes.
func openText(ctx context.Context, source io.Reader, reportProgress func(int, int)) (text io.Reader, file io.ReaderAt, _ error) {
	if file = newSecondReader(source); file == nil {
		source = newCancelableReader(ctx, source)
	}
	buffered := bufio.NewReaderSize(countingReader{source, reportProgress}, 64<<10)
	if magic, err := buffered.Peek(len(gzipMagic)); err != nil && !errors.Is(err, io.EOF) {
		return nil, nil, fmt.Errorf("read the input: %w", err)
	} else if string(magic) != gzipMagic {
		return buffered, file, nil
	}
	return &gzipReader{source: buffered}, nil, nil
}

// newSecondReader returns an independent reader of the rest of source, or nil if source is a stream.
func newSecondReader(source io.Reader) io.ReaderAt {
	if file, isFile := source.(interface {
		io.ReaderAt
		io.Seeker
	}); isFile {
		if offset, err := file.Seek(0, io.SeekCurrent); err == nil {
			return io.NewSectionReader(file, offset, math.MaxInt64-offset)
		}
	}
	return nil
}

// newCancelableReader returns a reader that fails once ctx ends, even if a read of source blocks.
func newCancelableReader(ctx context.Context, source io.Reader) io.Reader {
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	go func() {
		_, err := io.Copy(writer, source)
		writer.CloseWithError(err)
	}()
	return reader
}

type countingReader struct {
	source         io.Reader
	reportProgress func(recordCount, byteCount int)
}

func (r countingReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.source.Read(buffer)
	r.reportProgress(0, byteCount)
	return byteCount, err
}

// gzipReader reads concatenated gzip members, and skips the zero bytes with which block devices and archivers pad them.
type gzipReader struct {
	source     *bufio.Reader
	member     gzip.Reader
	isInMember bool
}

func (r *gzipReader) Read(buffer []byte) (int, error) {
	if !r.isInMember {
		if err := r.startMember(); err != nil {
			return 0, err
		}
	}
	byteCount, err := r.member.Read(buffer)
	if r.isInMember = !errors.Is(err, io.EOF); r.isInMember && err != nil {
		return byteCount, wrapGzipError(err)
	}
	return byteCount, nil
}

// wrapGzipError does not blame the data for a failed or canceled read.
func wrapGzipError(err error) error {
	if _, isFileError := errors.AsType[*fs.PathError](err); isFileError || errors.Is(err, context.Canceled) {
		return fmt.Errorf("read the input: %w", err)
	}
	return fmt.Errorf("%w: %w", ErrGzip, err)
}

// startMember returns io.EOF if only padding remains.
func (r *gzipReader) startMember() error {
	for first := byte(0); first == 0; {
		var err error
		if first, err = r.source.ReadByte(); err != nil {
			return err
		}
	}
	_ = r.source.UnreadByte() // It follows a ReadByte.
	if magic, _ := r.source.Peek(len(gzipMagic)); string(magic) != gzipMagic {
		return fmt.Errorf("%w: the gzip data has trailing bytes, which start with %q", ErrGzip, magic)
	}
	if err := r.member.Reset(r.source); err != nil {
		return wrapGzipError(err)
	}
	r.member.Multistream(false)
	return nil
}
