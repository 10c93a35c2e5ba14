//! What queries cost beyond their fan-out: their requests, and the servers that they wait for.

use std::ops::AddAssign;

/// Running totals, or their rise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Costs {
    /// Failed ones included, as in the sums.
    pub queries: u64,
    pub answers: u64,
    pub requests: u64,
    pub servers_waited_for: u64,
}

impl Costs {
    /// Of a query that was answered after one request to each of so many servers.
    pub fn of_plain_query(servers: u64) -> Self {
        Self { queries: 1, answers: 1, requests: servers, servers_waited_for: servers }
    }

    /// For each answer. With no answer at all, it is all the requests.
    pub fn requests_per_query(&self) -> Option<f64> {
        (self.queries > 0).then(|| self.requests as f64 / self.answers.max(1) as f64)
    }

    pub fn mean_servers_waited_for(&self) -> Option<f64> {
        (self.queries > 0).then(|| self.servers_waited_for as f64 / self.queries as f64)
    }

    /// A gateway that has restarted counts from its restart.
    pub fn since(self, before: Self) -> Self {
        let rise = || {
            Some(Self {
                queries: self.queries.checked_sub(before.queries)?,
                answers: self.answers.checked_sub(before.answers)?,
                requests: self.requests.checked_sub(before.requests)?,
                servers_waited_for: self
                    .servers_waited_for
                    .checked_sub(before.servers_waited_for)?,
            })
        };
        rise().unwrap_or(self)
    }
}

impl AddAssign for Costs {
    fn add_assign(&mut self, other: Self) {
        self.queries += other.queries;
        self.answers += other.answers;
        self.requests += other.requests;
        self.servers_waited_for += other.servers_waited_for;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn costs(queries: u64, answers: u64, requests: u64) -> Costs {
        Costs { queries, answers, requests, servers_waited_for: 10 * queries }
    }

    #[test]
    fn the_requests_of_failed_queries_are_charged_to_the_answers() {
        assert_eq!(costs(10, 2, 240).requests_per_query(), Some(120.0));
        assert_eq!(costs(10, 0, 240).requests_per_query(), Some(240.0));
        assert_eq!(costs(10, 2, 240).mean_servers_waited_for(), Some(10.0));
        assert_eq!(Costs::default().requests_per_query(), None);
    }

    #[test]
    fn a_restarted_gateway_counts_from_its_restart() {
        assert_eq!(costs(10, 8, 50).since(costs(4, 4, 20)), costs(6, 4, 30));
        assert_eq!(costs(3, 3, 50).since(costs(4, 4, 20)), costs(3, 3, 50));
    }
}
