# 166. `huddle up` can put a dashboard on a port that browsers refuse

**Fixed.** Found by a run of CI, which it failed by chance.

**How it showed.** Chromium gave `ERR_UNSAFE_PORT` for `http://127.0.0.1:10080/`.

**Cause.** Free ports were drawn from 10000 up, and browsers block 10080.

**Fix.** They are drawn from 10081 up.

**Test.** `no_port_is_one_that_browsers_refuse`, in `tools/launch/src/ports.rs`.

**Cost.** None.
