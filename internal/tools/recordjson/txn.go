package recordjson

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/finchline/splitkv/client"
)

// operation is one element of a transaction's array.
type operation struct {
	Op string `json:"op"`
	Pair
	TTL *string `json:"ttl"`
	By  *int64  `json:"by"`
	Min *int64  `json:"min"`
	Max *int64  `json:"max"`

	IfAbsent      *bool   `json:"if_absent"`
	IfPresent     *bool   `json:"if_present"`
	IfVersion     *uint64 `json:"if_version"`
	IfValue       *string `json:"if_value"`
	IfValueBase64 *string `json:"if_value_base64"`
}

// ParseTxn decodes a JSON array of operations.
func ParseTxn(data []byte) ([]client.Op, error) {
	var elements []jsontext.Value
	if err := unmarshalStrictly(data, &elements); err != nil {
		return nil, err
	}
	ops := make([]client.Op, len(elements))
	for index, element := range elements {
		var err error
		if ops[index], err = parseOperation(element); err != nil {
			return nil, fmt.Errorf("operation %d: %w", index+1, err)
		}
	}
	return ops, nil
}

func parseOperation(data []byte) (client.Op, error) {
	var o operation
	if err := unmarshalStrictly(data, &o); err != nil {
		return client.Op{}, err
	}
	if err := checkNoNull(data); err != nil {
		return client.Op{}, err
	}
	key, err := decodeBytes("key", o.Key, o.KeyBase64)
	if err != nil {
		return client.Op{}, err
	}
	options, err := o.listOptions()
	if err != nil {
		return client.Op{}, err
	}
	var ttl time.Duration
	if o.TTL != nil {
		if ttl, err = time.ParseDuration(*o.TTL); err != nil {
			return client.Op{}, fmt.Errorf(`field "ttl" is %.100q; expected a duration such as "10m"`, *o.TTL)
		}
		if o.Op != "ttl" {
			options = append(options, client.WithTTL(ttl))
		}
	}

	switch {
	case o.Op != "put" && (o.Value != nil || o.ValueBase64 != nil):
		return client.Op{}, fmt.Errorf(`a value needs "op": "put", not %.100q`, o.Op)
	case o.Op != "incr" && o.By != nil:
		return client.Op{}, fmt.Errorf(`field "by" needs "op": "incr", not %.100q`, o.Op)
	case o.Op == "put":
		value, err := decodeBytes("value", o.Value, o.ValueBase64)
		return client.OpPut(string(key), value, options...), err
	case o.Op == "delete":
		return client.OpDelete(string(key), options...), nil
	case o.Op == "incr" && o.By == nil:
		return client.OpIncrement(string(key), 1, options...), nil
	case o.Op == "incr":
		return client.OpIncrement(string(key), *o.By, options...), nil
	case o.Op == "ttl" && o.TTL == nil:
		return client.Op{}, fmt.Errorf(`"op": "ttl" on key %.100q needs the field "ttl"; "0s" removes the TTL`, key)
	case o.Op == "ttl":
		return client.OpSetTTL(string(key), ttl, options...), nil
	case o.Op == "get":
		return client.OpGet(string(key), options...), nil
	case o.Op == "check":
		return client.OpCheck(string(key), options...), nil
	}
	return client.Op{}, fmt.Errorf(`field "op" is %.100q; expected put, delete, incr, ttl, get or check`, o.Op)
}

// checkNoNull refuses a null field, as a script writes for a failed look-up.
// Taking it as absent would silently drop a condition, a bound or a TTL.
func checkNoNull(object []byte) error {
	var fields map[string]any
	err := unmarshalStrictly(object, &fields)
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		if fields[name] == nil {
			return fmt.Errorf("field %q is null; give it a value or omit it", name)
		}
	}
	return err
}

// listOptions returns the conditions and bounds. The client refuses those that do not fit the op.
func (o *operation) listOptions() ([]client.Option, error) {
	var options []client.Option
	ifAbsent, ifPresent := o.IfAbsent != nil && *o.IfAbsent, o.IfPresent != nil && *o.IfPresent
	// By itself, false may mean either the opposite condition or none.
	const falseConditionFormat = `field %q is false; write %q: true, or omit it for no condition`
	switch {
	case ifAbsent || ifPresent:
	case o.IfAbsent != nil:
		return nil, fmt.Errorf(falseConditionFormat, "if_absent", "if_present")
	case o.IfPresent != nil:
		return nil, fmt.Errorf(falseConditionFormat, "if_present", "if_absent")
	}
	if ifAbsent {
		options = append(options, client.IfAbsent())
	}
	if ifPresent {
		options = append(options, client.IfPresent())
	}
	if o.IfVersion != nil {
		options = append(options, client.IfVersion(*o.IfVersion))
	}
	if o.IfValue != nil || o.IfValueBase64 != nil {
		value, err := decodeBytes("if_value", o.IfValue, o.IfValueBase64)
		if err != nil {
			return nil, err
		}
		options = append(options, client.IfValue(value))
	}
	if o.Min != nil {
		options = append(options, client.WithMin(*o.Min))
	}
	if o.Max != nil {
		options = append(options, client.WithMax(*o.Max))
	}
	return options, nil
}
