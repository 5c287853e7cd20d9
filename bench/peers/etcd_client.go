package main

import (
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/tools/bench"
)

// maxTxnOperations is etcd's default limit.
const maxTxnOperations = 128

func newEtcdConnection(channel *grpc.ClientConn) bench.Connection {
	stub := etcdserverpb.NewKVClient(channel)
	return bench.NewUnaryConnection(channel, func(ctx context.Context, request *pb.Request) (*pb.Response, error) {
		switch {
		case request.Txn != nil:
			return putIfVersions(ctx, stub, request.Txn)
		case request.Get != nil:
			response, err := stub.Range(ctx, &etcdserverpb.RangeRequest{Key: request.Get.Keys[0]})
			return &pb.Response{
				Outcome: pb.Outcome_OUTCOME_APPLIED,
				Records: []*pb.Record{convertFirst(request.Get.Keys[0], response.GetKvs())},
			}, err
		case request.Scan != nil:
			return scanPage(ctx, stub, request.Scan)
		default:
			return loadRecords(ctx, stub, request.Load.Records)
		}
	})
}

// convertRecord takes etcd's modification revision as the version. Both are zero for an absent key.
func convertRecord(record *mvccpb.KeyValue) *pb.Record {
	return &pb.Record{Key: record.Key, Value: record.Value, Version: uint64(record.ModRevision)}
}

func convertFirst(key []byte, records []*mvccpb.KeyValue) *pb.Record {
	if len(records) == 0 {
		return &pb.Record{Key: key}
	}
	return convertRecord(records[0])
}

func newPut(key, value []byte) *etcdserverpb.RequestOp {
	return &etcdserverpb.RequestOp{
		Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: key, Value: value}},
	}
}

// putIfVersions takes a transaction of puts, with conditions on versions or absence.
func putIfVersions(ctx context.Context, stub etcdserverpb.KVClient, txn *pb.TxnRequest) (*pb.Response, error) {
	request := &etcdserverpb.TxnRequest{}
	for _, condition := range txn.Conditions {
		request.Compare = append(request.Compare, &etcdserverpb.Compare{
			Key: condition.Key, Target: etcdserverpb.Compare_MOD, Result: etcdserverpb.Compare_EQUAL,
			TargetUnion: &etcdserverpb.Compare_ModRevision{ModRevision: int64(condition.Version)},
		})
		request.Failure = append(request.Failure, &etcdserverpb.RequestOp{
			Request: &etcdserverpb.RequestOp_RequestRange{RequestRange: &etcdserverpb.RangeRequest{Key: condition.Key}},
		})
	}
	for _, put := range txn.Mutations {
		request.Success = append(request.Success, newPut(put.Key, put.Value))
	}
	response, err := stub.Txn(ctx, request)
	if err != nil {
		return nil, err
	}
	if response.Succeeded {
		return &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED, Version: uint64(response.Header.Revision)}, nil
	}
	conflict := &pb.Response{Outcome: pb.Outcome_OUTCOME_CONFLICT}
	for index, condition := range txn.Conditions {
		if conflict.Current = convertFirst(condition.Key, response.Responses[index].GetResponseRange().Kvs); conflict.Current.Version != condition.Version {
			break
		}
	}
	return conflict, nil
}

func scanPage(ctx context.Context, stub etcdserverpb.KVClient, scan *pb.ScanRequest) (*pb.Response, error) {
	response, err := stub.Range(ctx, &etcdserverpb.RangeRequest{Key: scan.Start, RangeEnd: scan.End, Limit: int64(scan.Limit)})
	if err != nil {
		return nil, err
	}
	page := &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED}
	for _, record := range response.Kvs {
		page.Records = append(page.Records, convertRecord(record))
	}
	if response.More {
		page.NextStart = keys.Successor(response.Kvs[len(response.Kvs)-1].Key)
	}
	return page, nil
}

func loadRecords(ctx context.Context, stub etcdserverpb.KVClient, records []*pb.Record) (*pb.Response, error) {
	txn := &etcdserverpb.TxnRequest{}
	for _, record := range records[:min(len(records), maxTxnOperations)] {
		txn.Success = append(txn.Success, newPut(record.Key, record.Value))
	}
	response, err := stub.Txn(ctx, txn)
	return &pb.Response{
		Outcome: pb.Outcome_OUTCOME_APPLIED, Version: uint64(response.GetHeader().GetRevision()),
		LoadedCount: uint32(len(txn.Success)),
	}, err
}
