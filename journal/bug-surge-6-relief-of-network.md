# SURGE-6: relief of an overloaded network

    go test ./test/simulation -run TestReliefOfMildOverloadFailsNoWrite/network -scenario-seeds 64

| At 7b3dfdd4 | No relief within 30 s | Other failures, such as rejected or unknown writes |
|---|---|---|
| With `FeatureFragments` | 11 | 8 |
| With that gate closed | 9 | 3 |

The fault is older than the fragments. 64 seeds are too few to show whether they make it worse. They stay, because on links of 10 and 20 Mbit/s they cut the new terms from 75 to none. The cause has not been traced.
