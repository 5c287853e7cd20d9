package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/objectstore"
)

const damageDirectory = "damage/"

// Damage reports that a restore of the keys [Start, End) to a time before Time may fail.
// It is a file, so that it reaches every leader of those keys, and lasts as long as the bases that it concerns.
type Damage struct {
	Time ids.Timestamp `json:"time_micros"`
	// Shard is the one whose leader has found it.
	Shard ids.ShardID `json:"shard_id"`
	Start []byte      `json:"start"`
	End   []byte      `json:"end"`
	Cause string      `json:"cause"`
}

// GetRange returns the affected keys.
func (d *Damage) GetRange() keys.Range { return keys.Range{Start: d.Start, End: d.End} }

// GetFile returns the report's name, which sorts by Time.
func (d *Damage) GetFile() string {
	return fmt.Sprintf("%s%020d-%d.json", damageDirectory, int64(d.Time), d.Shard)
}

// WriteDamage stores a report.
func (a *Archive) WriteDamage(ctx context.Context, damage *Damage) error {
	data, _ := json.Marshal(damage) // cannot fail
	return objectstore.WriteObject(ctx, a.Store, damage.GetFile(), append(data, '\n'))
}

// ListDamage returns the reports, oldest first. It reads only those that known lacks, and skips any other file.
func (a *Archive) ListDamage(ctx context.Context, known []*Damage) (reports []*Damage, _ error) {
	byFile := map[string]*Damage{}
	for _, damage := range known {
		byFile[damage.GetFile()] = damage
	}
	for file, err := range a.Store.List(ctx, damageDirectory, "") {
		if err != nil {
			return nil, err
		}
		damage := byFile[damageDirectory+file]
		if damage == nil {
			data, err := objectstore.ReadObject(ctx, a.Store, damageDirectory+file)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
			if damage = new(Damage); json.Unmarshal(data, damage) != nil || damage.GetFile() != damageDirectory+file {
				continue
			}
		}
		reports = append(reports, damage)
	}
	return reports, nil
}

func (a *Archive) deleteDamage(ctx context.Context, before ids.Timestamp) error {
	_, err := a.deleteFiles(ctx, damageDirectory, func(file string) (isExpired, more bool) {
		var time ids.Timestamp
		_, err := fmt.Sscanf(file, "%d-", &time)
		return err == nil && time < before, true
	})
	return err
}
