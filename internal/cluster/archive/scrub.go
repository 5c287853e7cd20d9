package archive

import (
	"context"
	"errors"
	"io/fs"
	"math"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/shard/piece"
)

// ScrubFiles reads the bases and the log of source, and returns piece.ErrCorrupt for the first file whose checksum fails twice.
// It skips what the retention deletes meanwhile, and leaves absent segments to CheckLineage.
func (a *Archive) ScrubFiles(ctx context.Context, yielder *env.Yielder, source Source) error {
	names, err := a.ListBases(ctx)
	if err != nil {
		return err
	}
	for _, name := range names {
		if name.Shard == source.Shard && name.Index >= source.Index {
			if err := a.scrubBase(ctx, yielder, name); err != nil {
				return err
			}
		}
	}
	chain, err := a.ListChain(ctx, source.Shard, source.Index, math.MaxInt64)
	for index := 0; err == nil && index < len(chain.Segments); index++ {
		yielder.Yield()
		err = confirmCorruption(ctx, func() error {
			_, err := a.readChecksummed(ctx, chain.Segments[index].String())
			return ignoreAbsence(err)
		})
	}
	return err
}

func (a *Archive) scrubBase(ctx context.Context, yielder *env.Yielder, name BaseName) error {
	var base *Base
	err := confirmCorruption(ctx, func() (err error) {
		base, err = a.readBase(ctx, name)
		return err
	})
	if err != nil {
		return ignoreAbsence(err)
	}
	for _, stored := range base.Pieces {
		if err := confirmCorruption(ctx, func() error { return piece.VerifyDigest(ctx, a.Store, &stored, yielder) }); err != nil {
			if _, statErr := a.Store.Stat(ctx, name.String()); statErr != nil { // The retention deletes a base before its pieces.
				return ignoreAbsence(statErr)
			}
			return err
		}
	}
	return nil
}

// confirmCorruption repeats read if it finds corruption, which may have been in transit.
func confirmCorruption(ctx context.Context, read func() error) error {
	if err := ctx.Err(); err != nil {
		return err
	} else if err := read(); !errors.Is(err, piece.ErrCorrupt) {
		return err
	}
	return read()
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
