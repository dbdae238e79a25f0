//! What a node can see of its hardware and of its directory, so that a copy of it knows itself for one.
//!
//! Only what the kernel reads from devices counts. A cloned card has the same `/etc/machine-id` and host name, and each
//! container has new ones.

mod directory;

use std::fs;
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::{Path, PathBuf};

use rille_claims::Fingerprint;
use sha2::{Digest, Sha256};

/// The sources' numbers are stored in logs, so none may change.
const DISKS: u8 = 1;
const NETWORK_CARDS: u8 = 2;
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
    let board = BOARD_FILES.into_iter().filter_map(|(source, file)| Some((source, text(&sys.join(file))?)));
    let disks = entries(&sys.join("block")).filter_map(|disk| Some((DISKS, disk_identity(&disk)?)));
    let cards =
        entries(&sys.join("class/net")).filter_map(|card| Some((NETWORK_CARDS, makers_address(&card)?)));
    let processor = processor_serial(&root.join("proc/cpuinfo")).map(|serial| (PROCESSOR, serial));
    let mut fingerprint = Fingerprint::default();
    for (source, value) in board.chain(disks).chain(cards).chain(processor) {
        fingerprint.insert(source, crc32fast::hash(value.as_bytes()));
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

    /// A machine that has these files, each given as `path=text`.
    fn machine(files: &[String]) -> Fingerprint {
        let root = tempfile::tempdir().unwrap();
        for (path, text) in files.iter().map(|file| file.split_once('=').unwrap()) {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, format!("{text}\n")).unwrap();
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
        let built_in = || card("eth0", "00:00:5e:00:53:09", 0, "device");
        assert!(!differs(|boot| [
            built_in(),
            card("wlan0", &format!("00:00:5e:00:53:0{boot}"), 0, "device")
        ]
        .concat()));
        assert!(!differs(|boot| if boot == 1 { built_in() } else { Vec::new() }));
    }
}
