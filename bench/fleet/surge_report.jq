# Checks the results of surge.sh's drivers, of which the first loads the background shards.
# A second's latency is that of the worst driver.

def summarize_traffic: (map(.timeline) | transpose) as $seconds | ($seconds | map(map(.p99_ms) | max | round)) as $p99_ms | {
  applied: ($seconds[$surge_at:] | map(map(.applied) | add)),
  p99_ms: $p99_ms[$surge_at:],
  worst_ms: (if $relief_seconds > 0 then $p99_ms[$surge_at + $relief_seconds:] else map(.worst_second_p99_ms | round) end | max),
  failure_count: (map(.failed_count + .unknown_count) | add),
  violation_count: (map(.violation_count) | add),
  send_delay_ms: (map(.send_delay_p99_ms) | max | round)
};

if (map(select(.timeline)) | length) != $driver_count then
  "not every driver has a result: \(map(select(.timeline | not)))\n" | halt_error(2)
else
  (.[:1] | summarize_traffic) as $background | (.[1:] | summarize_traffic) as $sale
  | ($sale.violation_count + $background.violation_count) as $violation_count
  | ($sale.failure_count + $background.failure_count + $violation_count == 0 and ($sale.applied | min) >= $min_goodput
    and $sale.worst_ms <= $max_sale_ms and $background.worst_ms <= $max_background_ms) as $has_passed
  | "Sale, thousands of writes in each second of the surge: \($sale.applied | map(. / 1000 | round) | join(" "))",
    "Sale, p99 in ms: \($sale.p99_ms | join(" "))",
    "Background, p99 in ms: \($background.p99_ms | join(" "))",
    "Sale: \($sale.failure_count) failed or unknown; worst second \($sale.worst_ms) ms (limit \($max_sale_ms)); lowest goodput \($sale.applied | min)/s (limit \($min_goodput))",
    "Background: \($background.failure_count) failed or unknown; worst second \($background.worst_ms) ms (limit \($max_background_ms))",
    "\($violation_count) violations; p99 of the drivers' send delay \([$sale, $background] | map(.send_delay_ms) | max) ms",
    if $has_passed then "PASS" else "FAIL", ("" | halt_error(1)) end
end
