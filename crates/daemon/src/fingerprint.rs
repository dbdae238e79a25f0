//! What a node can see of its hardware and of its directory, so that a copy of it knows itself for one.
//!
//! Only what the kernel reads from devices counts. A cloned card has the same `/etc/machine-id` and host name, and each
//! container has new ones.

mod directory;

use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::{Path, PathBuf};

use rille_claims::Fingerprint;
use sha2::{Digest, Sha256};

/// The sources' numbers are stored in logs, so none may change.
const PROCESSOR: u8 = 3;
/// Below `/sys`. Only root can read the first two.
const BOARD_FILES: [(u8, &str); 6] = [
    (4, "class/dmi/id/product_uuid"),
    (5, "class/dmi/id/board_serial"),
    (6, "class/dmi/id/board_name"),
    (7, "class/dmi/id/product_name"),
    (8, "firmware/devicetree/base/serial-number"),
    (9, "devices/soc0/serial_number"),
];
/// Where SD and eMMC, NVMe, SCSI and virtio disks have their identities, below `/sys/block/NAME`.
const DISK_FILES: [&str; 4] = ["device/cid", "device/serial", "device/wwid", "serial"];
/// How the identity begins that a SCSI or SATA disk has from its maker.
const WORLD_WIDE_NAMES: [&str; 3] = ["naa.", "eui.", "t10.ATA"];
/// The buses of cards that are part of their computer.
const INTERNAL_BUSES: [&str; 3] = ["pci", "platform", "sdio"];
/// What makers leave in place of a serial number. The last two are the UUID of a common firmware, in both byte orders.
const PLACEHOLDERS: [&str; 5] =
    ["serial", "123456", "00000000000", "030002000400050000060007", "000200030004000500060007"];
/// In the first byte of a MAC address: software has chosen it, perhaps anew at each boot.
const LOCALLY_ADMINISTERED: u8 = 2;
/// The drivers of virtual machines' cards. Their hosts choose such addresses, but for good, and another for each clone.
const GUEST_DRIVERS: [&str; 5] = ["virtio_net", "vif", "hv_netvsc", "ena", "gve"];

/// Holds a node's path while the result is open. It fails if another process does.
///
/// The directory's lock moves with it, so that does not show a copy in its place whether the original still runs.
pub fn hold_path(directory: &Path) -> io::Result<UnixDatagram> {
    // The first is the inode's.
    let marks = directory::marks(directory)?.into_iter().skip(1).flat_map(|(_, mark)| mark);
    let path = directory.canonicalize()?.into_os_string().into_encoded_bytes();
    let digest = Sha256::digest(Vec::from_iter(marks.chain(path)));
    let name = digest.iter().fold("rille/".to_owned(), |name, byte| format!("{name}{byte:02x}"));
    UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(name)?)
}

/// That of this machine, and of the directory `log`.
pub fn read(log: &Path, is_path_in_use: bool) -> io::Result<Fingerprint> {
    let mut fingerprint = of_hardware(Path::new("/"));
    if is_path_in_use {
        fingerprint.insert(Fingerprint::PATH_IN_USE, 0);
    }
    if let Some(boot) = text(Path::new("/proc/sys/kernel/random/boot_id")) {
        fingerprint.insert(Fingerprint::KERNEL_BOOT, crc32fast::hash(boot.as_bytes()));
    }
    for (source, mark) in directory::marks(log)? {
        fingerprint.insert(source, crc32fast::hash(&mark));
    }
    Ok(fingerprint)
}

fn of_hardware(root: &Path) -> Fingerprint {
    let sys = root.join("sys");
    let board =
        BOARD_FILES.into_iter().filter_map(|(source, file)| Some((source, text(&sys.join(file))?, true)));
    let disks = entries(&sys.join("block")).filter_map(|disk| {
        let identity = disk_identity(&disk)?;
        let is_own = is_disks_own(&disk, &identity);
        Some((Fingerprint::DISKS, identity, is_own))
    });
    let cards = entries(&sys.join("class/net"))
        .filter_map(|card| Some((Fingerprint::NETWORK_CARDS, makers_address(&card)?, is_built_in(&card))));
    let processor = processor_serial(&root.join("proc/cpuinfo")).map(|serial| (PROCESSOR, serial, true));
    let mut fingerprint = Fingerprint::default();
    for (source, value, may_be_unique) in board.chain(disks).chain(cards).chain(processor) {
        let hash = crc32fast::hash(value.as_bytes());
        fingerprint.insert(source, hash);
        if !may_be_unique || is_placeholder(&value) {
            fingerprint.insert(Fingerprint::DOUBTED, hash);
        }
    }
    if is_virtual(root) {
        fingerprint.insert(Fingerprint::VIRTUAL, 0);
    }
    fingerprint
}

/// An x86 processor says so. Other guests have their host's devices.
fn is_virtual(root: &Path) -> bool {
    let has_devices = |bus| entries(&root.join(format!("sys/bus/{bus}/devices"))).next().is_some();
    let has_guests_card = entries(&root.join("sys/class/net")).any(|card| is_guests(&card));
    let flags = text(&root.join("proc/cpuinfo")).unwrap_or_default();
    flags.split_whitespace().any(|word| word == "hypervisor")
        || has_guests_card
        || ["xen", "vmbus"].into_iter().any(has_devices)
}

fn is_guests(card: &Path) -> bool {
    let device = text(&card.join("device/uevent")).unwrap_or_default();
    device.lines().filter_map(|line| line.strip_prefix("DRIVER=")).any(|name| GUEST_DRIVERS.contains(&name))
}

/// A stick that is plugged in for a while has none.
fn disk_identity(disk: &Path) -> Option<String> {
    let is_fixed = text(&disk.join("removable"))? == "0";
    DISK_FILES.into_iter().filter(|_| is_fixed).find_map(|file| text(&disk.join(file)))
}

/// A bridge may give its own serial number for any disk behind it.
fn is_disks_own(disk: &Path, identity: &str) -> bool {
    let is_nvme = disk.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"nvme"));
    let has_name = WORLD_WIDE_NAMES.iter().any(|start| identity.starts_with(start));
    (is_nvme || has_name || disk.join("device/cid").exists()) && !is_on_usb(disk)
}

/// Modems and adapters of one make may all have one address, and move from robot to robot.
fn is_built_in(card: &Path) -> bool {
    let bus = fs::read_link(card.join("device/subsystem")).unwrap_or_default();
    let is_modem = text(&card.join("uevent")).is_some_and(|facts| facts.contains("DEVTYPE=wwan"));
    INTERNAL_BUSES.iter().any(|name| bus.ends_with(name)) && !is_modem && !is_on_usb(card)
}

fn is_on_usb(device: &Path) -> bool {
    let path = device.canonicalize().unwrap_or_default();
    path.iter().any(|part| part.as_encoded_bytes().starts_with(b"usb"))
}

/// Such as "Default string", "0123456789" or "FFFF-FFFF".
fn is_placeholder(value: &str) -> bool {
    let plain: String = value.to_lowercase().chars().filter(char::is_ascii_alphanumeric).collect();
    !plain.contains(|it: char| it.is_ascii_digit())
        || BTreeSet::from_iter(plain.chars()).len() < 4
        || PLACEHOLDERS.iter().any(|part| plain.contains(part))
}

/// Virtual interfaces have none, and neither has a card whose address was drawn or set.
fn makers_address(card: &Path) -> Option<String> {
    let address = text(&card.join("address"))?;
    let is_universal = u8::from_str_radix(address.get(..2)?, 16).ok()? & LOCALLY_ADMINISTERED == 0;
    let is_permanent = text(&card.join("addr_assign_type"))? == "0";
    ((is_universal || is_guests(card)) && is_permanent && card.join("device").exists()).then_some(address)
}

/// Some ARM boards have one. Unlike the device tree, it is visible in containers.
fn processor_serial(cpuinfo: &Path) -> Option<String> {
    Some(text(cpuinfo)?.lines().find_map(|line| line.strip_prefix("Serial"))?.to_owned())
}

fn entries(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
}

/// `None` if the file is missing, empty or only for root.
fn text(file: &Path) -> Option<String> {
    let text = String::from_utf8_lossy(&fs::read(file).ok()?).trim().to_owned();
    (!text.is_empty()).then_some(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A machine that has these files, each given as `path=text`, or as `path=->target` for a link.
    fn machine(files: &[String]) -> Fingerprint {
        let root = tempfile::tempdir().unwrap();
        for (path, text) in files.iter().map(|file| file.split_once('=').unwrap()) {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            match text.strip_prefix("->") {
                Some(target) => std::os::unix::fs::symlink(target, path).unwrap(),
                None => fs::write(path, format!("{text}\n")).unwrap(),
            }
        }
        of_hardware(root.path())
    }

    fn card(name: &str, address: &str, assign_type: u8, device: &str) -> Vec<String> {
        let files =
            [format!("address={address}"), format!("addr_assign_type={assign_type}"), format!("{device}=")];
        files.map(|file| format!("sys/class/net/{name}/{file}")).into()
    }

    fn disk(file: &str, serial: u8, removable: u8) -> Vec<String> {
        vec![format!("sys/block/a/{file}={serial}"), format!("sys/block/a/removable={removable}")]
    }

    fn differs(files: impl Fn(u8) -> Vec<String>) -> bool {
        !machine(&files(1)).differences(&machine(&files(2))).is_empty()
    }

    #[test]
    fn any_one_identity_tells_two_machines_apart() {
        for (_, file) in BOARD_FILES {
            assert!(differs(|robot| vec![format!("sys/{file}={robot}")]), "{file}");
        }
        assert!(DISK_FILES.into_iter().all(|file| differs(|robot| disk(file, robot, 0))));
        assert!(differs(|robot| card("wlan0", &format!("00:00:5e:00:53:0{robot}"), 0, "device")));
        assert!(differs(|robot| vec![format!("proc/cpuinfo=processor\t: 0\nSerial\t\t: 000{robot}")]));
    }

    #[test]
    fn a_cloned_virtual_machine_differs_by_the_address_that_its_host_gave_it() {
        assert!(differs(|clone| {
            let mut files = card("eth0", &format!("52:54:00:00:00:0{clone}"), 0, "device/vendor");
            files.push("sys/class/net/eth0/device/uevent=DRIVER=virtio_net".into());
            files
        }));
    }

    #[test]
    fn a_virtual_machine_knows_itself_for_one() {
        let mut expected = Fingerprint::default();
        assert_eq!(machine(&["proc/cpuinfo=flags\t: fpu lm".into()]), expected);
        expected.insert(Fingerprint::VIRTUAL, 0);
        assert_eq!(machine(&["proc/cpuinfo=flags\t: fpu hypervisor lm".into()]), expected);
    }

    #[test]
    fn what_changes_on_one_machine_is_no_difference() {
        for (first_byte, assign_type, device) in [("02", 0, "device"), ("00", 3, "device"), ("00", 0, "none")]
        {
            assert!(!differs(|boot| card(
                "eth0",
                &format!("{first_byte}:00:5e:00:53:0{boot}"),
                assign_type,
                device
            )));
        }
        assert!(!differs(|boot| disk("device/serial", boot, 1)));
        assert!(!differs(|boot| vec![
            format!("proc/cpuinfo=cpu MHz\t: {boot}"),
            format!("etc/machine-id={boot}")
        ]));
        assert!(!differs(|boot| if boot == 1 { wired("pci") } else { Vec::new() }));
    }

    fn wired(bus: &str) -> Vec<String> {
        let link = format!("sys/class/net/eth0/device/subsystem=->../../bus/{bus}");
        [card("eth0", "00:00:5e:00:53:09", 0, "device/vendor"), vec![link]].concat()
    }

    fn board(serial: &str) -> Vec<String> {
        vec![format!("sys/class/dmi/id/board_serial={serial}")]
    }

    fn fixed_disk(folder: &str, file: &str, identity: &str) -> Vec<String> {
        vec![format!("sys/{folder}/device/{file}={identity}"), format!("sys/{folder}/removable=0")]
    }

    fn sd_card() -> Vec<String> {
        fixed_disk("block/mmcblk0", "cid", "035344534333324780b95c4e2101389d")
    }

    fn differs_by_radio(rest: &[Vec<String>]) -> bool {
        differs(|robot| {
            [rest.concat(), card("wlan0", &format!("00:00:5e:00:53:0{robot}"), 0, "device")].concat()
        })
    }

    #[test]
    fn two_of_a_board_a_disk_and_a_built_in_card_outweigh_a_swapped_radio() {
        let nvme = fixed_disk("block/nvme0n1", "serial", "S4EWNX0R417352");
        for rest in [
            [board("BTCY9170042K"), sd_card()],
            [nvme, wired("pci")],
            [board("BTCY9170042K"), wired("platform")],
        ] {
            assert!(!differs_by_radio(&rest), "{rest:?}");
            assert!(rest.iter().all(|part| differs_by_radio(std::slice::from_ref(part))), "{rest:?}");
        }
    }

    #[test]
    fn values_that_machines_may_share_outweigh_nothing() {
        let placeholders = [
            "Default string",
            "To be filled by O.E.M.",
            "0123456789",
            "0000000000000000",
            "Type2 - Board Serial Number",
        ];
        for serial in placeholders.into_iter().chain(["03000200-0400-0500-0006-000700080009"]) {
            assert!(differs_by_radio(&[board(serial), sd_card()]), "{serial}");
        }
        let modem = [wired("pci"), vec!["sys/class/net/eth0/uevent=DEVTYPE=wwan".into()]].concat();
        let bridge = fixed_disk("devices/usb2/sda", "wwid", "naa.5001b448b9e3a7c2");
        let bridge = [bridge, vec!["sys/block/sda=->../devices/usb2/sda".into()]].concat();
        assert!(differs_by_radio(&[board("BTCY9170042K"), wired("usb"), bridge]));
        assert!(differs_by_radio(&[sd_card(), modem]));
    }
}
