//! The gateways in cluster mode that have lately announced themselves, so that each can name others to
//! its clients. Nothing is saved or replicated, since they announce themselves every second.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::Time;

/// A gateway is named for this long after it has stopped. A client that turns to another meanwhile then
/// still knows of it, and can come back. Guessed: longer than a restart.
const REMEMBERED_FOR: Duration = Duration::from_secs(30);
/// Guessed: far more than any cluster that was tried.
const GATEWAYS_MAX: usize = 4096;
/// Derived: about the longest name in DNS.
const ADDRESS_BYTES_MAX: usize = 264;
/// How many others each is told of. Guessed: it is unlikely that all of them fail with it.
const NAMED_MAX: usize = 8;

/// When each was last heard, by whether it speaks TLS and by its address.
#[derive(Default)]
pub(crate) struct Gateways(BTreeMap<(bool, String), Time>);

impl Gateways {
    /// Notes a gateway, and returns others. They are an even sample, since neighbours may share a zone.
    pub fn announce(&mut self, now: Time, address: String, has_tls: bool) -> Vec<String> {
        self.0.retain(|_, heard_at| now - *heard_at < REMEMBERED_FOR);
        let own = (has_tls, address);
        self.0.remove(&own);
        let others = self.0.keys().filter(|it| it.0 == has_tls);
        let step = others.clone().count().div_ceil(NAMED_MAX).max(1);
        let named = others.step_by(step).map(|(_, address)| address.clone()).collect();
        if self.0.len() < GATEWAYS_MAX && own.1.len() <= ADDRESS_BYTES_MAX {
            self.0.insert(own, now);
        }
        named
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gateway_is_told_of_a_few_others_of_its_kind_until_they_have_long_been_silent() {
        let (mut gateways, now) = (Gateways::default(), Time::ZERO);
        for _ in 0..2 {
            assert!(gateways.announce(now, "a:1".into(), false).is_empty());
        }
        assert!(gateways.announce(now, "b:1".into(), true).is_empty());
        assert_eq!(gateways.announce(now, "c:1".into(), false), ["a:1"]);
        for port in 0..100 {
            assert!(gateways.announce(now, format!("d:{port}"), false).len() <= NAMED_MAX);
        }
        assert!(gateways.announce(now + REMEMBERED_FOR, "c:1".into(), false).is_empty());
    }
}
