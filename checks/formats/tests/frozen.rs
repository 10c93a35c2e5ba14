//! This build keeps to every frozen format, and the check can fail.

use huddle_base::planted::{self, Bug};
use huddle_formats::{Frozen, check, frozen_folder};
use huddle_wire::version::made_up;

#[test]
fn no_frozen_format_has_changed_without_a_gate() {
    let changes = check(&frozen_folder()).unwrap();
    assert!(
        changes.is_empty(),
        "see \"Changing a format\" in CONTRIBUTING.md:\n{}",
        changes.join("\n")
    );
}

#[test]
#[ignore = "long"]
fn once_a_format_is_frozen_only_gated_changes_pass() {
    let recorded = Frozen::record(1);
    let changes_since = |edit: &dyn Fn(&mut Frozen)| {
        let (folder, mut frozen) = (tempfile::tempdir().unwrap(), recorded.clone());
        edit(&mut frozen);
        frozen.save(folder.path()).unwrap();
        assert!(frozen.save(folder.path()).is_err(), "a frozen format was overwritten");
        check(folder.path()).unwrap().join("\n")
    };
    assert_eq!(changes_since(&|_| {}), "");

    // The frozen schema is edited, so this build seems to have gained what it lacks.
    let shorten = |name: &str, cut: fn(&mut huddle_schema::Definition)| {
        changes_since(&|it| it.schema.types.values_mut().filter(|it| it.name == name).for_each(cut))
    };
    assert!(shorten("Heartbeat", |it| drop(it.variants[0].fields.pop())).contains("Heartbeat had"));
    assert!(shorten("Setting", |it| drop(it.variants[0].fields.pop())).contains("Setting had"));
    assert!(shorten("CellMessage", |it| drop(it.variants.pop())).contains("no later feature"));
    let lengthen =
        |it: &mut Frozen| it.frames[0].bytes = [&it.frames[0].bytes[..], b"+"].concat().into();
    assert!(changes_since(&lengthen).contains("frame"));

    // The made-up release passes, until it forgets the gate on a command's result.
    made_up::act(true);
    assert_eq!(changes_since(&|_| {}), "");
    planted::plant(Some(Bug::ApplyByProgram));
    assert!(changes_since(&|_| {}).contains("of the log of incr has another result"));
}

#[test]
fn a_format_must_be_frozen_only_once_a_build_has_the_next() {
    let nothing_frozen = tempfile::tempdir().unwrap();
    let newest = format!("format {} ", huddle_wire::version::WIRE_VERSION);
    let names_newest =
        || check(nothing_frozen.path()).unwrap().iter().any(|it| it.starts_with(&newest));
    assert!(!names_newest());
    made_up::act(true);
    assert!(names_newest());
}
