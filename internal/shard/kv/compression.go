package kv

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	// compressedMarker precedes a Zstandard frame of effects, and is part of the stored format.
	// No effect starts with it, because effectIsExpiry always comes with effectHasExpiry.
	compressedMarker = 64
	// The log pads each batch to 4 KiB, so a smaller entry gains nothing.
	minCompressedBytes = 4 << 10
	// Compression must save 1/minSavingDivisor of the bytes. Otherwise the
	// next skippedEntryCount entries are not tried.
	minSavingDivisor  = 8
	skippedEntryCount = 64
)

// Neither constructor fails with these options. The log and the frames have their own checksums.
var (
	zstdEncoders = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(64<<10), zstd.WithEncoderCRC(false))
		return encoder
	}}
	getZstdDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxExpandedBytes), zstd.WithDecoderConcurrency(0))
		return decoder
	})
)

// compressor compresses a leader's effects while isEnabled, if they shrink.
type compressor struct {
	isEnabled bool
	skipCount int
}

// compressInPlace returns the new length of effects.
func (c *compressor) compressInPlace(effects []byte) int {
	if !c.isEnabled || len(effects) < minCompressedBytes {
		return len(effects)
	}
	if c.skipCount > 0 {
		c.skipCount--
		return len(effects)
	}
	encoder, buffers := zstdEncoders.Get().(*zstd.Encoder), codingBufferPool.Get().(*codingBuffers)
	defer zstdEncoders.Put(encoder)
	defer codingBufferPool.Put(buffers)
	buffers.compact = encoder.EncodeAll(effects, append(buffers.compact[:0], compressedMarker))
	if len(buffers.compact) > len(effects)-len(effects)/minSavingDivisor {
		c.skipCount = skippedEntryCount
		return len(effects)
	}
	return copy(effects, buffers.compact)
}

// decompressEffects returns effects, or their decompression in *buffer.
func decompressEffects(buffer *[]byte, effects []byte) (_ []byte, err error) {
	if effects[0] != compressedMarker {
		return effects, nil
	}
	if *buffer, err = getZstdDecoder().DecodeAll(effects[1:], (*buffer)[:0]); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return *buffer, nil
}
