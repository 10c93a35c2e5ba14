//! Which folders are refused, and what outlasts a restart or damage.

use std::path::Path;

use huddle_wire::founding::ClusterId;
use huddle_wire::version::{Formats, WIRE_VERSION, decode_reshaped};
use huddle_wire::{
    CellEntry, CellStage, EarlierMap, Homes, Map, Seats, ServerEntry, ServerId, Settings,
};

use super::files::{checksum, unseal};
use super::identity::check_identity;
use super::*;

fn refusal(path: &Path, cluster: &str, server: u32) -> String {
    let before = fs::read(path.join(IDENTITY_FILE)).unwrap();
    let error = Folder::claim(path, cluster, ServerId(server)).err().expect("a refusal");
    assert_eq!(fs::read(path.join(IDENTITY_FILE)).unwrap(), before);
    format!("{error:#}")
}

#[test]
fn a_folder_is_refused_to_everyone_but_its_owner() {
    let scratch = tempfile::tempdir().unwrap();
    let path = scratch.path();
    let folder = Folder::claim(path, "shop", ServerId(1)).unwrap();
    assert!(refusal(path, "shop", 1).contains("locked"));
    drop(folder);
    assert!(refusal(path, "bank", 1).contains("another cluster"));
    assert!(refusal(path, "shop", 2).contains("belongs to server 1"));

    let folder = Folder::claim(path, "shop", ServerId(1)).unwrap();
    files::write(&folder.path, IDENTITY_FILE, br#"{"format": 1, "owner": "who knows"}"#).unwrap();
    drop(folder);
    assert!(refusal(path, "shop", 1).contains("format 1"));
}

#[test]
fn new_seats_outlive_the_process() {
    let scratch = tempfile::tempdir().unwrap();
    let claim = || Folder::claim(scratch.path(), "shop", ServerId(1)).unwrap();
    let seats = BTreeMap::from([(Group::Cell(CellId(2)), 3)]);
    let folder = claim();
    folder.sync_new_seats(&seats).unwrap();
    drop(folder);
    let folder = claim();
    assert_eq!(folder.load_new_seats(), seats);
}

#[test]
fn disks_beside_a_damaged_identity_are_set_aside() {
    let scratch = tempfile::tempdir().unwrap();
    let path = scratch.path();
    drop(Folder::claim(path, "shop", ServerId(1)).unwrap());
    fs::create_dir_all(path.join("cell-7/current")).unwrap();
    let identity = fs::read_to_string(path.join(IDENTITY_FILE)).unwrap();
    fs::write(path.join(IDENTITY_FILE), identity.replace("shop", "shoq")).unwrap();

    Folder::claim(path, "shop", ServerId(1)).unwrap();
    assert!(path.join("cell-7/kept").exists() && !path.join("cell-7/current").exists());
}

/// Each mutant is read as it is, and then with a checksum that lets it reach the parsers.
#[test]
fn fuzz_identities_and_maps() {
    let mut me = Identity::new("shop", ServerId(1));
    (me.affiliation, me.format_version) =
        (Affiliation::Member(ClusterId(u64::MAX)), Some(WIRE_VERSION));
    let seats = Seats::new(1, [0, 1, 2].map(ServerId));
    let entry = |id| ServerEntry {
        id,
        address: "a:1".into(),
        peer_address: "a:2".into(),
        domain: "".into(),
    };
    let map = Map {
        version: 1,
        formats: Formats::at(WIRE_VERSION),
        servers: seats.servers.map(entry).into(),
        cells: vec![CellEntry { seats, stage: CellStage::Active, founding_slots: None }],
        coordinator: seats,
        homes: Homes::even(1),
        settings: Settings::default(),
        capacity_serial: 0,
        losses: Default::default(),
        is_budget_ordered: false,
        ancestry: Default::default(),
        seating: Default::default(),
        ordered: Default::default(),
        service: Default::default(),
        places_by_tag: false,
        promised: huddle_wire::Promised::at_founding(&Settings::default(), 0),
    };
    let map = encode_stored(WIRE_VERSION, &map);
    let examples = [serde_json::to_vec(&me).unwrap(), map];
    huddle_fuzz::fuzz("identity and map files", &examples, |bytes| {
        assert_eq!(unseal(bytes.to_vec()), None);
        let contents = unseal([bytes, checksum(bytes).as_bytes()].concat()).unwrap();
        check_identity(&contents, &me).is_ok()
            || decode_reshaped::<EarlierMap, Map>(&contents).is_ok()
    });
}
