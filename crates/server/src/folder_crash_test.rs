//! Crashes a [`Folder`] at every file operation, and makes every one fail.

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};

use huddle_crash::{Fate, Files, note_syncs, record, run_unrecorded};
use huddle_wire::ServerId;
use huddle_wire::founding::{Affiliation, ClusterId};
use huddle_wire::version::FormatVersion;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::folder::{Folder, Found};

/// What the folder is told to save, in order.
const SAVES: [Affiliation; 3] =
    [Affiliation::Empty, Affiliation::Member(ClusterId(1)), Affiliation::Member(ClusterId(2))];

fn claim(root: &Path) -> anyhow::Result<Folder> {
    Folder::claim(&root.join("new/parent/data"), "shop", ServerId(1))
}

fn first_incarnation(root: &Path, saved: &AtomicUsize) -> anyhow::Result<()> {
    let mut folder = claim(root)?;
    for (place, affiliation) in SAVES.into_iter().enumerate().skip(1) {
        folder.save_affiliation(affiliation)?;
        saved.store(place, Ordering::SeqCst);
    }
    Ok(())
}

/// What the first restart finds must be saved or newer, and must outlast a power loss from then on.
fn restart_twice(files: &Files, saved: usize) {
    let restart = |files: &Files| {
        record(files, |root| claim(root).unwrap().affiliation(), |_, _| Fate::Perform)
    };
    let second = restart(files);
    let found = second.result.unwrap();
    assert!(SAVES[saved..].contains(&found), "{found:?}, after {:?} was saved", SAVES[saved]);
    assert_eq!(restart(&second.files.only_synced()).result.unwrap(), found);
}

#[test]
fn no_crash_or_failure_loses_a_saved_identity() {
    let mut random = SmallRng::seed_from_u64(1);
    for failing in 0.. {
        let (saved, mut operations, mut moments) = (AtomicUsize::new(0), 0, Vec::new());
        let recording = record(
            &Files::default(),
            |root| first_incarnation(root, &saved),
            |_, files| {
                operations += 1;
                if operations != failing + 1 {
                    return Fate::VerifyAndPerform;
                }
                moments.push((files.clone(), saved.load(Ordering::SeqCst)));
                Fate::Fail(libc::EIO)
            },
        );
        let has_failed = recording.result.unwrap().is_err();
        moments.push((recording.files, saved.into_inner()));
        for (files, saved) in moments {
            let mut crashes = files.single_losses();
            crashes.extend([files.only_synced(), files.torn(&mut random), files]);
            for crashed in crashes {
                restart_twice(&crashed, saved);
            }
        }
        if failing >= operations {
            return assert!(!has_failed);
        }
    }
}

#[test]
fn a_folder_that_was_just_copied_outlasts_a_power_cut_once_it_is_claimed() {
    const FILES: [&str; 4] =
        ["map", "cell-0/current/log/1.raftlog", "cell-0/kept/table-1", "coordinator/lock"];
    let copy_and_claim = |root: &Path| {
        let (original, copy) = (root.join("original"), root.join("new/parent/data"));
        let mut folder = Folder::claim(&original, "shop", ServerId(1)).unwrap();
        folder.save_affiliation(SAVES[1]).unwrap();
        for name in FILES {
            fs::create_dir_all(copy.join(name).parent().unwrap()).unwrap();
            fs::write(copy.join(name), name).unwrap();
        }
        fs::write(copy.join("identity"), fs::read(original.join("identity")).unwrap()).unwrap();
        claim(root).unwrap();
    };
    let claimed = record(&Files::default(), copy_and_claim, |_, _| Fate::Perform);
    claimed.result.unwrap();
    let look = |root: &Path| {
        let read = |name| fs::read_to_string(root.join("new/parent/data").join(name)).ok();
        (FILES.map(read), claim(root).unwrap().affiliation())
    };
    let found = run_unrecorded(&claimed.files.only_synced(), look).unwrap();
    assert_eq!(found, (FILES.map(|name| Some(name.to_owned())), SAVES[1]));
}

#[test]
fn the_name_of_a_link_to_the_folder_is_synced_too() {
    let scratch = tempfile::tempdir().unwrap();
    let [real, links] = ["real", "links"].map(|it| scratch.path().canonicalize().unwrap().join(it));
    [&real, &links].into_iter().for_each(|it| fs::create_dir(it).unwrap());
    std::os::unix::fs::symlink(&real, links.join("data")).unwrap();
    let (claimed, synced) = note_syncs(|| Folder::claim(&links.join("data"), "shop", ServerId(1)));
    claimed.unwrap();
    assert!(synced.contains(&real) && synced.contains(&links), "{synced:?}");
}

#[test]
fn the_new_format_outlasts_a_power_cut_once_an_old_folder_is_claimed() {
    let save_as_0_5 = |root: &Path| {
        let mut folder = claim(root).unwrap();
        folder.save_affiliation(SAVES[1]).unwrap();
        folder.save_format_version(FormatVersion(7)).unwrap();
    };
    let earlier = record(&Files::default(), save_as_0_5, |_, _| Fate::Perform).files;
    let upgraded = record(&earlier, |root| drop(claim(root).unwrap()), |_, _| Fate::Perform).files;
    let is_earlier = |files: &Files| {
        let lock = |root: &Path| Found::lock(&root.join("new/parent/data"), "shop", ServerId(1));
        run_unrecorded(files, |root| lock(root).unwrap().is_from_earlier_release()).unwrap()
    };
    assert!(is_earlier(&earlier) && !is_earlier(&upgraded.only_synced()));
}
