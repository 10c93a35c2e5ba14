//! The two servers that an override has left behind go on, and are then heard again.

use crate::forks::go_on_apart;
use crate::group::Group;

#[test]
fn the_trusted_disk_takes_no_exclusion_from_the_history_that_it_gave_up() {
    let mut group = Group::started();
    group.write(5);
    group.settle();
    group.isolate(0);
    group.servers[1..].iter_mut().for_each(|it| it.is_unchecked = true);
    group.run(10_000);
    go_on_apart(&mut group, &[1, 2]);

    group.start_stand_in(1);
    group.heal();
    group.isolate(2);
    group.servers[0].config.trust_own_disk = true;
    group.start(0);
    group.wait_until("both serve", |group| group.may_read(0) && group.may_read(1));
    group.write(5);

    group.heal();
    for _ in 0..3000 {
        group.run(1);
        let excluded = (0..2).flat_map(|it| group.replica(it).exclusions());
        assert_eq!(Vec::from_iter(excluded.filter(|it| it.0.0 != 2)), []);
    }
    group.write(1);
}
