# Combines the drivers' results. A latency is that of the worst driver.
# Exits with 1 after a failed request or a violation, and with 2 if a driver has no result.

def sum(field): map(field // 0) | add;
def get_max(field): map(field // 0) | max;

# Each driver divides the whole cluster's use by its own writes.
def combine_cost(field): if any(field == 0) then 0 else (10 / sum(1 / field) | round) / 10 end;

def summarize_traffic: {
  offered_per_second: sum(.offered_per_second),
  applied_per_second: (sum(.applied_per_second) | round),
  failed_count: sum(.failed_count),
  unknown_count: sum(.unknown_count),
  p99_ms: get_max(.p99_ms),
  worst_second_p99_ms: get_max(.worst_second_p99_ms),
  send_delay_p99_ms: get_max(.send_delay_p99_ms)
};

if (map(select(.timeline)) | length) != $driver_count then
  "not every driver has a result: \(map(select(.timeline | not)))\n" | halt_error(2)
else
  {
    sale: summarize_traffic,
    background: (map(.background) | summarize_traffic),
    violation_count: sum(.violation_count),
    base_server_cpu_us_per_write: combine_cost(.base_server_cpu_us_per_write),
    base_packets_per_write: combine_cost(.base_packets_per_write),
    server_cpu_us_per_write: combine_cost(.server_cpu_us_per_write),
    packets_per_write: combine_cost(.packets_per_write),
    timeline: (map(.timeline) | transpose | {
      applied: map(sum(.applied)),
      p99_ms: map(get_max(.p99_ms)),
      background_applied: map(sum(.background_applied)),
      background_p99_ms: map(get_max(.background_p99_ms))
    } | map_values(map(round | tostring) | join(" ")))
  }
  | ., (select(.violation_count + ([.sale, .background] | sum(.failed_count + .unknown_count)) > 0)
    | "requests failed, or the checker found violations\n" | halt_error(1))
end
