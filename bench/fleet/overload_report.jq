# Checks the results of overload.sh's drivers, of which the first loads the background shards.

def get_mean: add / length | round;
def list_intervals: (length / 20 | ceil) as $step | [range(0; length; $step) as $start | .[$start:$start + $step]];
def get_worst_ms(field): map(map(field) | max) | max | round;

if (map(select(.timeline)) | length) != $driver_count then
  "not every driver has a result: \(map(select(.timeline | not)))\n" | halt_error(2)
else
  .[0] as $background | (.[1:] | map(.timeline) | transpose) as $seconds | $seconds[$surge_at:$surge_end] as $overload
  | ($overload | map(map(.applied + .conflicts + .reads) | add)) as $served_counts | ($served_counts | get_mean) as $goodput
  | (.[1:] | map(.unknown_count) | add) as $unknown_count | (map(.violation_count) | add) as $violation_count
  | ($background.failed_count + $background.unknown_count) as $background_failure_count
  | $seconds[1:$surge_at] as $before | $seconds[$surge_end + 3:$surge_end + 5] as $after
  | "Goodput: \($goodput) requests/s\(if $capacity > 0 then ", \(100 * $goodput / $capacity | floor)% of the capacity" else "" end); \($overload | map(map(.applied) | add) | get_mean) applied writes/s",
    "Thousands of requests/s in each interval: \($served_counts | list_intervals | map(get_mean / 1000 | round) | join(" "))",
    "\($unknown_count) unknown writes; in each interval: \($overload | map(map(.unknown) | add) | list_intervals | map(add) | join(" "))",
    "p50 and p99 in ms: \($before | get_worst_ms(.p50_ms)) and \($before | get_worst_ms(.p99_ms)) before the overload, \($after | get_worst_ms(.p50_ms)) and \($after | get_worst_ms(.p99_ms)) from 3 s after it",
    "Background: \($background_failure_count) failed or unknown; worst second \($background.worst_second_p99_ms | round) ms",
    (select($split_seconds > 0) | "The split took \(1000 * $split_seconds | round) ms"),
    "\($violation_count) violations; p99 of the drivers' send delay \(map(.send_delay_p99_ms) | max | round) ms",
    if $goodput >= $min_share * $capacity and $unknown_count + $background_failure_count + $violation_count == 0 and $split_seconds <= 2
      and ($after | get_worst_ms(.p50_ms)) <= 10 + ($before | get_worst_ms(.p50_ms))
    then "PASS" else "FAIL", ("" | halt_error(1)) end
end
