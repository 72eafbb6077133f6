# What the first fixes after 0.4.0 cost

[Performance](../../docs/performance.md) has today's figures.

Release 0.4.0 (478ac3b1) and 32b55ed7 took turns on 32 cores, in virtual time: `hopfleet simulate --profile NAME --seed N --rounds 2`, and only cold rounds of `field`.
The seeds were 700111 to 700116, 700121 to 700126 and 700131 to 700136. Each range is of those three groups' medians.

| profile | seconds, 0.4.0 | seconds, 32b55ed7 | slowest round, s | probes, thousands | highest peak, % of a rate |
|---|--:|--:|--:|--:|--:|
| `plain` | 141 to 142 | 147 to 153 | 221; 288 | 220 to 230; 225 to 231 | 82; 61 |
| `operators` | 189 to 205 | 201 to 267 | 328; 384 | 262 to 274; 268 to 285 | 73; 79 |
| `narrow` | 134 to 144 | 148 to 159 | 179; 203 | 222 to 228; 225 to 232 | 86; 80 |
| `field` | 852 to 1,015 | 851 to 941 | 1,380; 1,827 | 272 to 301; 282 to 302 | 65; 57 |

Apart from overruns of `field`'s tight routers, 5 of the 126 newer rounds missed a gate: three for paths, one for links and one by false silent hops. Of 0.4.0's, 4 missed one of its own, laxer audit.
