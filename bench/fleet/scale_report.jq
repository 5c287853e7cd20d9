# Combines the results of `bench spread` and `bench onsale`. A latency is that of the worst driver.
# Exits with 1 after a failed request or a violation, and with 2 if a result is missing.

def sum(field): map(field // 0) | add // 0;
def get_max(field): map(field // 0) | max // 0;

def summarize_results: {
  result_count: length,
  applied_count: sum(.applied_count),
  failed_count: sum(.failed_count),
  unknown_count: sum(.unknown_count),
  violation_count: sum(.violation_count),
  p50_ms: get_max(.p50_ms),
  p99_ms: get_max(.p99_ms)
};

def summarize_seconds: transpose | {
  applied: map(sum(.applied_count // .applied)),
  p99_ms: map(get_max(.p99_ms))
} | map_values(map(round | tostring) | join(" "));

{
  spread: (map(select(.seconds)) | summarize_results + (map(.seconds) | summarize_seconds | {timeline: .})),
  sales: (map(select(.timeline)) | summarize_results + {longest_split_seconds: get_max(.split_seconds)}
    + (map(.timeline) | summarize_seconds | {timeline: .}))
}
| ., ([.spread, .sales] | if sum(.result_count) != $result_count then
    "got \(sum(.result_count)) results; expected \($result_count)\n" | halt_error(2)
  elif sum(.failed_count + .unknown_count + .violation_count) > 0 then
    "requests failed, or the checker found violations\n" | halt_error(1)
  else empty end)
