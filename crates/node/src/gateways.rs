//! The gateways in cluster mode that have lately announced themselves, so that each can name others to
//! its clients. Nothing is saved or replicated, since they announce themselves every second.

use std::collections::BTreeMap;
use std::net::IpAddr;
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
/// How long a machine's clients are sent to the gateway that one of them reached first. Guessed: longer than
/// a client takes to ask all its gateways.
const CLAIMED_FOR: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Gateways {
    /// By whether each speaks TLS, and by its address.
    heard_at: BTreeMap<(bool, String), Time>,
    claims: BTreeMap<(IpAddr, bool), (String, Time)>,
}

impl Gateways {
    /// Returns the gateway that was the first to claim this client lately.
    pub fn claim(&mut self, now: Time, client: (IpAddr, bool), address: String) -> String {
        self.claims.retain(|_, (_, claimed_at)| now - *claimed_at < CLAIMED_FOR);
        if self.claims.len() == GATEWAYS_MAX || address.len() > ADDRESS_BYTES_MAX {
            return address;
        }
        self.claims.entry(client).or_insert((address, now)).0.clone()
    }

    /// Notes a gateway, and returns others. They are an even sample, since neighbours may share a zone.
    pub fn announce(&mut self, now: Time, address: String, has_tls: bool) -> Vec<String> {
        self.heard_at.retain(|_, heard_at| now - *heard_at < REMEMBERED_FOR);
        let own = (has_tls, address);
        self.heard_at.remove(&own);
        let others = self.heard_at.keys().filter(|it| it.0 == has_tls);
        let step = others.clone().count().div_ceil(NAMED_MAX).max(1);
        let named = others.step_by(step).map(|(_, address)| address.clone()).collect();
        if self.heard_at.len() < GATEWAYS_MAX && own.1.len() <= ADDRESS_BYTES_MAX {
            self.heard_at.insert(own, now);
        }
        named
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_belongs_for_a_moment_to_the_gateway_that_it_reached_first() {
        let (mut gateways, now) = (Gateways::default(), Time::ZERO);
        let [near, far] = [1, 2].map(|it| (IpAddr::from([192, 0, 2, it]), false));
        assert_eq!(gateways.claim(now, near, "a:1".into()), "a:1");
        assert_eq!(gateways.claim(now, near, "b:1".into()), "a:1");
        assert_eq!(gateways.claim(now, far, "b:1".into()), "b:1");
        assert_eq!(gateways.claim(now + CLAIMED_FOR, near, "b:1".into()), "b:1");
    }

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
