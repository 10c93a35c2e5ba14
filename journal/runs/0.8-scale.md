# 0.8 at Tallow's size

**0.8 was not run on separate machines.** We had resolved to borrow them only once [the run in virtual time](../large-run.md) held 100,000 queries a second, and it never did.
So nothing here is a measurement of real servers, and Redis wasn't compared at this size.

These rows are single seconds of two climbs from a cold start, with 399 virtual servers and 400 routers. [The journal](../one-full-leader.md) has their commands, their causes and all their rows.

| seed | offered a second | answered | fan-out | servers waited for | requests | writes a second | moves a second | busiest server over the mean | p50, ms | p99, ms |
|---|---|---|---|---|---|---|---|---|---|---|
| 5 | 32,800 | all | 3.5 | 7.0 | 4.6 | 3,400 | 5,600 | 3.3 | 60 | 220 |
| 5 | 53,750 | all | 3.3 | 6.4 | 4.4 | 5,400 | 8,400 | 2.2 | 82 | 348 |
| 5 | 80,300 | 77,100 | 3.5 | 6.9 | 4.8 | 8,100 | 13,200 | 1.9 | 109 | failed |
| 5 | 100,000, in its first second | 92,400 | 4.5 | 8.8 | 5.7 | 10,100 | 15,400 | 1.7 | 253 | failed |
| 5 | 100,000, in its fourth | 81,500 | 4.8 | 9.2 | 6.7 | 10,000 | 16,000 | 2.4 | 379 | failed |
| 6 | 57,500 | all | 3.4 | 6.7 | 4.4 | 5,800 | 9,300 | 2.3 | 86 | 586 |
| 6 | 100,000 | 20,000 | 5.6 | 10.8 | 12.6 | 9,900 | 21,600 | 2.4 | failed | failed |

On the real machines, [0.7](0.7-scale.md) reached 35,000, and then stayed at 11,000.

## The questions that are left for real machines

1. What rate does a cold cluster hold for five minutes, and does it recover from twice that? The model says about 55,000, and that it may not recover.
2. Do the gateways' networks fill first, as in the model? If so, 140 machines for gateways in place of 99 should show it.
3. Do a dead leader, a zone's cut and a loud group each end within 5 s?
4. What does Redis behind twemproxy hold on the same machines?

These stages were rehearsed on one machine, with 12 servers and a low rate. `play` now also checks the age of a sample of keys across machines.

    T='builtin:tallow,scale=10,seed=84001,hours=6 --draw-part --value-bytes 256'
    scripts/machines.py --hosts 'db{}' --index I --dir /data/huddle --server-machines 399 --servers 399 --client-machines 99 --gateways 400 \
        'start huddle --move-budget 3300000' "load huddle $T" \
        "play huddle $T --rate 55000 --ramp 30 --seconds 330 --delay 30 --moves 9400 --scattered --together 10
         --surge 200+10 --loud 260+20 --read-back --whole-catalogue" \
        'start redis' "load redis $T" "play redis $T --rate 10000 --seconds 30 --delay 30"
