package monitor

import "github.com/finchline/splitkv/internal/flow/latency"

func (e emitter) emitOperation(operation latency.Operation, histograms *latency.Histograms) {
	out := e.withLabel("operation", operation.String())
	out.emitHistogram("operation_duration_seconds", "Time in the cluster of the requests that this node has served.", histograms.Total.Read())
	for stage := range histograms.Stages {
		out.withLabel("stage", latency.Stage(stage).String()).emitHistogram("operation_stage_duration_seconds",
			"The parts of operation_duration_seconds.", histograms.Stages[stage].Read())
	}
}
