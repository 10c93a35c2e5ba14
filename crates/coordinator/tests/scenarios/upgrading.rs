//! The raise of the format version, by which a later release will roll.

use huddle_wire::version::{FormatVersion, WIRE_VERSION};

use crate::world::{World, seconds};

#[test]
fn a_seated_server_that_is_old_or_down_holds_the_raise_back_and_a_dead_spare_does_not() {
    let mut world = World::founded(7, 6, 1000);
    world.silent.insert(6);
    world.upgraded.extend(0..5);
    world.run(seconds(90));
    assert_eq!(world.map().format_version, WIRE_VERSION);

    world.silent.insert(5);
    world.upgraded.insert(5);
    world.run(seconds(90));
    assert_eq!(world.map().format_version, WIRE_VERSION);

    world.silent.remove(&5);
    world.run(seconds(5));
    assert_eq!(world.map().format_version, FormatVersion(WIRE_VERSION.0 + 1));
}
