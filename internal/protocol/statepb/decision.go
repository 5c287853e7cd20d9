package statepb

import pb "github.com/finchline/splitkv/api/splitkv/v1"

// GetCommit returns zero if d is nil or an abort.
func (d *TxnDecision) GetCommit() pb.TxnCommit {
	return pb.TxnCommit{Version: d.GetCommitVersion(), Time: d.GetCommitTime(), Result: d.GetResult()}
}
