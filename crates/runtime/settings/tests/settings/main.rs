//! The cluster file and `provision`, as an operator meets them.
#![allow(clippy::unwrap_used)]

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use cellmesh_crdt::CellId;
use cellmesh_settings::{CellFolder, ClusterFile, PasswordReset, Provisioned, provision, renew, update};

const FILE: &str = r#"
horizon = "3d"
password = "open-sesame"

[[cell]]
name = "depot-1"
tier = "core"
zone = "mombasa"
peer = "depot-1.example:7400"
client = "192.0.2.1:7379"

[[cell]]
name = "ship-7"
tier = "field"
client = "127.0.0.1:7379"
holds = ["{east}", "0-1023"]
"#;

const TRUCK: &str = "\n[[cell]]\nname = \"truck-3\"\ntier = \"field\"\nclient = \"127.0.0.1:7379\"\n";

fn load(bytes: impl AsRef<[u8]>) -> Result<ClusterFile, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, bytes).unwrap();
    ClusterFile::load(file.path()).map_err(|error| error.to_string())
}

fn names(names: &[&str]) -> Vec<CellId> {
    names.iter().map(|&name| name.into()).collect()
}

fn contents(folder: &Path) -> Vec<String> {
    let mut texts: Vec<_> =
        fs::read_dir(folder).unwrap().map(|file| fs::read_to_string(file.unwrap().path()).unwrap()).collect();
    texts.sort();
    texts
}

#[test]
fn a_file_reads_with_its_defaults() {
    let cluster = load(FILE).unwrap();
    assert_eq!((cluster.copies, cluster.horizon), (3, Duration::from_secs(3 * 86_400)));
    assert_eq!(cluster.cells[0].peer_bind_address().unwrap().to_string(), "0.0.0.0:7400");
    assert_eq!(cluster.cells[1].peer_bind_address(), None);
}

#[test]
fn a_cell_behind_a_proxy_has_remote_peers_though_it_listens_on_loopback() {
    let has_remote_peers = |peer: &str, listen: &str| {
        let file = FILE.replace("depot-1.example:7400\"", &format!("{peer}:7400\"\nlisten = \"{listen}:7400\""));
        load(file).unwrap().cells[0].has_remote_peers()
    };
    assert!(has_remote_peers("depot-1.example", "127.0.0.1"));
    assert!(has_remote_peers("127.0.0.1", "0.0.0.0"));
    assert!(!has_remote_peers("127.0.0.1", "127.0.0.1"));
}

#[test]
fn a_file_saved_on_windows_reads_the_same() {
    assert_eq!(load(format!("\u{feff}{}", FILE.replace('\n', "\r\n"))), load(FILE));
    let utf16: Vec<u8> = format!("\u{feff}{FILE}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert!(load(utf16).unwrap_err().contains("save it as UTF-8"));
}

#[test]
fn each_mistake_gets_an_error_that_names_it() {
    let cases = [
        ("zone =", "zome =", "line 8 (`zome`): unknown field `zome`"),
        ("tier = \"core\"", "tier = \"cor\"", "unknown variant `cor`, expected `core` or `field`"),
        ("tier = \"core\"", "tier = \"field\"", "at least one [[cell]] with tier = \"core\""),
        ("client = \"192.0.2.1:7379\"", "", "missing field `client`"),
        ("\"3d\"", "\"soon\"", "line 2 (`horizon`)"),
        ("horizon = \"3d\"", "copies = 0", "`copies` must be at least 1"),
        ("ship-7", "Depot-1", "duplicate cell name `Depot-1`"),
        ("ship-7", "../ship", "a name is 1 to 63 letters"),
        ("password = \"open-sesame\"", "", "192.0.2.1:7379 is not a loopback address, so the file needs a `password`"),
        ("\"open-sesame\"", "\"\"", "the `password` of user `default` is empty"),
        ("\"open-sesame\"", "48151623", "line 3 (`password`): it must be text in quotes"),
        ("\"open-sesame\"", "\"open-sesame", "line 3 (`password`)"),
        ("example:7400", "example", "it has no port"),
        ("example:7400", "example:74000", "the port must be a number from 1 to 65535"),
        ("192.0.2.1:7379", "192.0.2:7379", "neither a name nor an IP address"),
        ("depot-1.example", "0.0.0.0", "other cells cannot dial `peer` 0.0.0.0:7400"),
        ("depot-1.example:7400", "192.0.2.1:7379", "duplicate address 192.0.2.1:7379"),
        ("peer = \"depot-1.example:7400\"", "", "cell `depot-1`: a core cell needs a `peer`"),
        ("\"{east}\"", "\"east\"", "cell `ship-7`: in `holds`"),
        ("0-1023", "0-16384", "0-16384"),
        ("holds =", "neighbors = [\"truck-3\"]\nholds =", "neighbor `truck-3` is not a cell in this file"),
    ];
    for (right, wrong, expected) in cases {
        let error = load(FILE.replace(right, wrong)).unwrap_err();
        assert!(error.contains(expected), "`{wrong}` gave: {error}");
        assert!(!error.contains("open-sesame"), "the password is in: {error}");
    }
}

#[test]
fn a_second_run_adds_cells_and_leaves_the_others_alone() {
    let out = tempfile::tempdir().unwrap();
    provision(&load(FILE).unwrap(), out.path()).unwrap();
    let before = contents(&out.path().join("ship-7"));

    let provisioned = provision(&load(format!("{FILE}{TRUCK}")).unwrap(), out.path()).unwrap();
    let (added, kept) = (names(&["truck-3"]), names(&["depot-1", "ship-7"]));
    assert_eq!(provisioned, Provisioned { added, kept, ..Provisioned::default() });
    assert_eq!(contents(&out.path().join("ship-7")), before);
    let [ship, truck] = ["ship-7", "truck-3"].map(|name| CellFolder::new(out.path().join(name)));
    assert_eq!(truck.settings().unwrap().users, ship.settings().unwrap().users);
    assert_eq!(truck.settings().unwrap().founders, names(&["depot-1", "ship-7"]));
    assert_eq!(truck.credentials().unwrap().authority_pem, ship.credentials().unwrap().authority_pem);
}

#[test]
fn runs_in_different_folders_with_one_authority_write_the_same_users() {
    let outs = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let users = |index: usize| {
        provision(&load(FILE).unwrap(), outs[index].path()).unwrap();
        CellFolder::new(outs[index].path().join("ship-7")).settings().unwrap().users
    };
    let first = users(0);
    fs::copy(outs[0].path().join("_authority.toml"), outs[1].path().join("_authority.toml")).unwrap();
    assert!(users(1) == first && users(2) != first);
}

#[test]
fn cells_are_not_added_without_the_authority() {
    let out = tempfile::tempdir().unwrap();
    provision(&load(FILE).unwrap(), out.path()).unwrap();
    fs::remove_file(out.path().join("_authority.toml")).unwrap();
    let error = provision(&load(format!("{FILE}{TRUCK}")).unwrap(), out.path()).unwrap_err();
    assert!(error.to_string().contains("no _authority.toml"), "{error}");
    assert!(!out.path().join("truck-3").exists());
}

#[test]
fn a_folder_is_private_and_holds_no_password_and_only_its_own_key() {
    let out = tempfile::tempdir().unwrap();
    provision(&load(FILE).unwrap(), out.path()).unwrap();
    let mode = |name: &str| fs::metadata(out.path().join(name)).unwrap().permissions().mode() & 0o777;
    assert_eq!(
        ["_authority.toml", "ship-7", "ship-7/cell.pem", "ship-7/cell.toml"].map(mode),
        [0o600, 0o700, 0o600, 0o600]
    );
    let text = contents(&out.path().join("ship-7")).concat();
    assert_eq!((text.matches("BEGIN PRIVATE KEY").count(), text.matches("open-sesame").count()), (1, 0));

    let settings = CellFolder::new(out.path().join("ship-7")).settings().unwrap();
    let guesses = ["open-sesam", "open-sesame", "open-sesam", "open-sesame"];
    assert_eq!(guesses.map(|guess| settings.users[0].password.verify(guess.as_bytes())), [false, true, false, true]);
}

#[test]
fn update_changes_only_settings_and_renew_only_keys() {
    let out = tempfile::tempdir().unwrap();
    provision(&load(FILE).unwrap(), out.path()).unwrap();
    let ship = CellFolder::new(out.path().join("ship-7"));
    let credentials = ship.credentials().unwrap();

    update(&load(FILE.replace("open-sesame", "another")).unwrap(), out.path()).unwrap();
    assert!(ship.settings().unwrap().users[0].password.verify(b"another"));
    assert_eq!(ship.credentials().unwrap(), credentials);

    let settings = ship.settings().unwrap();
    renew(&"ship-7".into(), out.path()).unwrap();
    assert_ne!(ship.credentials().unwrap().cell_pem, credentials.cell_pem);
    assert_eq!(ship.settings().unwrap(), settings);
}

#[test]
fn a_folder_has_one_user_at_a_time() {
    let dir = tempfile::tempdir().unwrap();
    let folder = CellFolder::new(dir.path());
    let lock = folder.lock().unwrap();
    assert!(folder.lock().unwrap_err().to_string().contains("is in use by another cellmesh process"));
    drop(lock);
    folder.lock().unwrap();
}

#[test]
fn the_cluster_port_misses_the_files_ports_and_has_an_address_that_clients_can_dial() {
    let port_of = |file: String, cell: usize| {
        let cluster = load(file).unwrap();
        cluster.cluster_port_of(&cluster.cells[cell]).map(|(bound, told)| format!("{bound} {told}"))
    };
    let with_client = |line: &str| port_of(FILE.replace("\"192.0.2.1:7379\"", line), 0);
    assert_eq!(port_of(FILE.into(), 0).unwrap(), "192.0.2.1:8379 192.0.2.1:8379");
    assert_eq!(port_of(FILE.into(), 1), None);
    assert_eq!(with_client("\"0.0.0.0:6400\"").unwrap(), "0.0.0.0:8400 depot-1.example:8400");
    assert_eq!(with_client("\"127.0.0.1:7379\""), None);
    assert_eq!(with_client("\"127.0.0.1:7379\"\ncluster_client = \"10.0.0.1:1\"").unwrap(), "10.0.0.1:1 10.0.0.1:1");
    assert!(load(format!("{FILE}cluster_client = \"127.0.0.1:1\"")).unwrap_err().contains("is for core cells"));
}

#[test]
fn a_password_with_a_zero_byte_after_it_is_wrong_and_locks_nobody_out() {
    let hash = cellmesh_settings::PasswordHash::new(b"sesame");
    assert_eq!([&b"sesame\0"[..], b"sesame", b"sesame\0"].map(|guess| hash.verify(guess)), [false, true, false]);
}

#[test]
fn a_rate_says_whether_it_is_in_bits_and_reaches_its_cell_exactly() {
    let with_limit = |limit: &str| load(format!("{FILE}sync_limit = {limit}\n"));
    let forms =
        ["50kB", "50 KB/s", "50kBps", "50 kbytes", "50000", "400kbit", "400 Kbit/s", "400kbps", "400Kb/s", "0.4Mbit"];
    for limit in forms.map(|form| format!("{form:?}")).into_iter().chain(["50_000".into()]) {
        let out = tempfile::tempdir().unwrap();
        provision(&with_limit(&limit).unwrap(), out.path()).unwrap();
        let settings = CellFolder::new(out.path().join("ship-7")).settings().unwrap();
        assert_eq!(settings.cluster.cells[1].sync_limit.map(|rate| rate.0), Some(50_000), "{limit}");
    }
    // Earlier releases wrote this form into a cell's folder.
    assert_eq!(with_limit("\"48.8 KiB\"").unwrap().cells[1].sync_limit.map(|rate| rate.0), Some(49_971));
    for limit in ["400Kb", "400kb", "2M", "2Mib"] {
        assert!(with_limit(&format!("{limit:?}")).unwrap_err().contains("may mean bits or bytes"), "{limit}");
    }
    for limit in ["\"1,5MB\"", "\"fast\"", "\"50kB/min\"", "\"2MBPS\"", "-1", "400", "0.4", "\"99999EB\""] {
        assert!(with_limit(limit).unwrap_err().contains("sync_limit"), "{limit}");
    }
}

#[test]
fn a_password_reset_is_dated_and_has_only_the_fields_that_0_6_reads() {
    let out = tempfile::tempdir().unwrap();
    provision(&load(FILE).unwrap(), out.path()).unwrap();
    let (path, _) = PasswordReset::write("default", out.path()).unwrap();
    let text = fs::read_to_string(&path).unwrap();
    let fields = Vec::from_iter(text.lines().filter_map(|line| Some(line.split_once(" = ")?.0)));
    assert_eq!(fields, ["user", "signature", "iterations", "salt", "hash"]);
    let reset: PasswordReset = toml::from_str(&text).unwrap();
    assert!(reset.signed_bytes().starts_with(b"cellmesh password reset 1 ") && reset.ordered_ms().is_some());
}

#[test]
fn update_writes_nothing_if_a_running_cluster_would_ignore_an_edit() {
    let (out, file) = (tempfile::tempdir().unwrap(), format!("{FILE}{TRUCK}"));
    provision(&load(&file).unwrap(), out.path()).unwrap();
    let before = contents(&out.path().join("ship-7"));
    let as_depot = TRUCK.replace("field\"", "core\"\npeer = \"truck.example:7400\"");
    let edits = [
        ("`copies`", format!("copies = 4\n{file}")),
        ("`tier` of `truck-3`", format!("{FILE}{as_depot}")),
        ("`holds` of `ship-7`", file.replace("{east}", "{west}")),
    ];
    for (named, edited) in edits {
        let edited = load(edited.replace("3d", "4d") + &TRUCK.replace("truck-3", "truck-4")).unwrap();
        let refusal = update(&edited, out.path()).unwrap_err().to_string();
        assert!(refusal.contains(named), "{refusal}");
        assert!(contents(&out.path().join("ship-7")) == before && !out.path().join("truck-4").exists());
    }
    let reordered = load(FILE.replace(r#""{east}", "0-1023""#, r#""0-1023", "{east}""#)).unwrap();
    assert_eq!(update(&reordered, out.path()).unwrap().unlisted, names(&["truck-3"]));
}
