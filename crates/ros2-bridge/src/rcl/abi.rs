//! The functions and structs of ROS's C headers, as they are from Humble on.
//!
//! The structs that differ between releases are [`Opaque`], and only ROS fills them in.

use std::cell::UnsafeCell;
use std::ffi::{CStr, c_char, c_void};
use std::mem::MaybeUninit;

use anyhow::{Context, Result, bail};
use libloading::os::unix::{Library, RTLD_GLOBAL, RTLD_LAZY};
use tokio::sync::Notify;

/// `RCL_RET_TIMEOUT`
pub const TIMEOUT: i32 = 2;
/// `RCL_RET_SUBSCRIPTION_TAKE_FAILED`
pub const NOTHING_TO_TAKE: i32 = 401;
/// `RMW_QOS_COMPATIBILITY_ERROR`
pub const INCOMPATIBLE: i32 = 2;

/// Names a publisher or a subscription. Humble's have 24 bytes, of which DDS uses the first 16.
pub type Gid = [u8; 16];
pub type Ptr = *const c_void;

/// Several times the room that any release's handles and options need.
#[repr(C)]
pub struct Opaque(MaybeUninit<[u64; 128]>);

/// A struct of ROS that must not move. Zeros are one that is not in use yet.
pub struct Handle(Box<UnsafeCell<Opaque>>);

// SAFETY: Other threads only publish and wait, which ROS allows. Asking the graph is not thread-safe, and is left to the
// runtime's one thread.
unsafe impl Sync for Handle {}

impl Handle {
    pub fn new() -> Self {
        Self(Box::new(UnsafeCell::new(Opaque(MaybeUninit::zeroed()))))
    }

    pub fn at(&self) -> Ptr {
        self.0.get().cast()
    }
}

/// `rcutils_allocator_t`
#[repr(C)]
#[derive(Clone, Copy)]
pub struct Allocator([usize; 5]);

/// `rmw_qos_profile_t`. Zeros are the middleware's defaults, and times are seconds and nanoseconds.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct Profile {
    pub history: u32,
    pub depth: usize,
    pub reliability: u32,
    pub durability: u32,
    pub deadline: [u64; 2],
    pub lifespan: [u64; 2],
    pub liveliness: u32,
    pub lease: [u64; 2],
    pub avoids_ros_names: bool,
}

impl Profile {
    pub const KEEP_LAST: u32 = 1;
    pub const KEEP_ALL: u32 = 2;
    pub const RELIABLE: u32 = 1;
    pub const BEST_EFFORT: u32 = 2;
    pub const TRANSIENT_LOCAL: u32 = 1;
    pub const VOLATILE: u32 = 2;
}

/// `rcl_publisher_options_t` or `rcl_subscription_options_t`
#[repr(C)]
pub struct Options {
    pub qos: Profile,
    pub rest: Opaque,
}

/// `rmw_serialized_message_t`
#[repr(C)]
pub struct Serialized {
    pub bytes: *const u8,
    pub length: usize,
    pub capacity: usize,
    pub allocator: Allocator,
}

/// `rmw_message_info_t`
#[repr(C)]
pub struct MessageInfo {
    pub source_time: i64,
    received_time: i64,
    /// `u64::MAX` if the middleware has none.
    pub number: u64,
    reception_number: u64,
    middleware: Ptr,
    pub publisher: Gid,
    rest: Opaque,
}

/// `rmw_topic_endpoint_info_t`. Iron added the type's hash, and shortened the GID.
#[repr(C)]
pub struct EndpointInfo<const HASH_BYTES: usize, const MORE_GID_BYTES: usize> {
    pub node: *const c_char,
    pub namespace: *const c_char,
    pub message: *const c_char,
    hash: [u8; HASH_BYTES],
    role: u32,
    pub gid: Gid,
    more_gid: [u8; MORE_GID_BYTES],
    pub qos: Profile,
}

/// `rmw_topic_endpoint_info_array_t`
#[repr(C)]
pub struct EndpointList {
    pub length: usize,
    pub first: Ptr,
}

/// `rcutils_error_string_t`
#[repr(C)]
pub struct ErrorText([c_char; 1024]);

macro_rules! functions {
    ($($name:ident($($argument:ty),*) -> $result:ty;)*) => {
        /// The functions of a loaded `librcl`.
        #[derive(Clone)]
        pub struct Rcl {
            $(pub(super) $name: unsafe extern "C" fn($($argument),*) -> $result,)*
            pub is_iron_or_later: bool,
            pub is_kilted_or_later: bool,
        }

        impl Rcl {
            /// Fails if the library is not on the search path.
            pub fn load() -> Result<Self> {
                let rcl = open("librcl.so")?;
                let missing = "this ROS is older than Humble";
                // SAFETY: These are the types in ROS's headers.
                unsafe {
                    let has = |name: &[u8]| rcl.get::<Ptr>(name).is_ok();
                    Ok(Self {
                        $($name: *rcl.get(stringify!($name).as_bytes()).context(missing)?,)*
                        is_iron_or_later: has(b"rmw_topic_endpoint_info_set_topic_type_hash"),
                        is_kilted_or_later: has(b"rmw_enclave_options_copy"),
                    })
                }
            }
        }
    };
}

functions! {
    rcutils_get_default_allocator() -> Allocator;
    rcutils_get_error_string() -> ErrorText;
    rcutils_reset_error() -> ();
    rcutils_uint8_array_fini(&mut Serialized) -> i32;
    rcl_init_options_init(Ptr, Allocator) -> i32;
    rcl_init_options_set_domain_id(Ptr, usize) -> i32;
    rcl_init_options_fini(Ptr) -> i32;
    rcl_init(i32, Ptr, Ptr, Ptr) -> i32;
    rcl_shutdown(Ptr) -> i32;
    rcl_context_fini(Ptr) -> i32;
    rcl_node_get_default_options() -> Opaque;
    rcl_node_init(Ptr, *const c_char, *const c_char, Ptr, &Opaque) -> i32;
    rcl_node_fini(Ptr) -> i32;
    rcl_node_get_graph_guard_condition(Ptr) -> Ptr;
    rcl_wait_set_init(Ptr, usize, usize, usize, usize, usize, usize, Ptr, Allocator) -> i32;
    rcl_wait_set_clear(Ptr) -> i32;
    rcl_wait_set_add_guard_condition(Ptr, Ptr, Ptr) -> i32;
    rcl_wait_set_fini(Ptr) -> i32;
    rcl_wait(Ptr, i64) -> i32;
    rcl_publisher_get_default_options() -> Options;
    rcl_publisher_init(Ptr, Ptr, Ptr, *const c_char, &Options) -> i32;
    rcl_publisher_fini(Ptr, Ptr) -> i32;
    rcl_publish_serialized_message(Ptr, &Serialized, Ptr) -> i32;
    rcl_publisher_wait_for_all_acked(Ptr, i64) -> i32;
    rcl_publisher_get_subscription_count(Ptr, &mut usize) -> i32;
    rcl_subscription_get_default_options() -> Options;
    rcl_subscription_init(Ptr, Ptr, Ptr, *const c_char, &Options) -> i32;
    rcl_subscription_fini(Ptr, Ptr) -> i32;
    rcl_subscription_set_on_new_message_callback(Ptr, Option<extern "C" fn(&Notify, usize)>, Ptr) -> i32;
    rcl_take_serialized_message(Ptr, &mut Serialized, &mut MessageInfo, Ptr) -> i32;
    rcl_get_publishers_info_by_topic(Ptr, &Allocator, *const c_char, bool, &mut EndpointList) -> i32;
    rcl_get_subscriptions_info_by_topic(Ptr, &Allocator, *const c_char, bool, &mut EndpointList) -> i32;
    rmw_get_implementation_identifier() -> *const c_char;
    rmw_topic_endpoint_info_array_fini(&mut EndpointList, &Allocator) -> i32;
    rmw_qos_profile_check_compatible(Profile, Profile, &mut i32, *mut c_char, usize) -> i32;
}

impl Rcl {
    /// Whether the search path has a ROS that can be loaded.
    pub fn is_at_hand() -> bool {
        open("librcl.so").is_ok()
    }

    /// Such as `rmw_fastrtps_cpp`. It is empty if ROS cannot load one.
    pub fn middleware(&self) -> String {
        // SAFETY: ROS ends the text with a zero.
        unsafe {
            let name = (self.rmw_get_implementation_identifier)();
            if name.is_null() { String::new() } else { text(name) }
        }
    }

    pub fn is_fast_dds(&self) -> bool {
        self.middleware().contains("fastrtps")
    }

    /// Turns the return code of this thread's last call into a result.
    pub(super) fn check(&self, code: i32) -> Result<()> {
        if code == 0 {
            return Ok(());
        }
        // SAFETY: ROS ends the text with a zero.
        unsafe {
            let error = (self.rcutils_get_error_string)();
            (self.rcutils_reset_error)();
            bail!(text(error.0.as_ptr()))
        }
    }
}

/// What the middleware needs to know of a message type.
#[derive(Clone, Copy)]
pub struct TypeSupport(pub(super) Ptr);

impl TypeSupport {
    /// Loads that of a message such as `nav_msgs/msg/Odometry` from its package.
    pub fn load(message: &str) -> Result<Self> {
        let package = message.split('/').next().unwrap_or_default();
        let library = open(&format!("lib{package}__rosidl_typesupport_c.so"))?;
        let name =
            format!("rosidl_typesupport_c__get_message_type_support_handle__{}", message.replace('/', "__"));
        // SAFETY: Every generated getter has this type.
        let getter = unsafe { library.get::<extern "C" fn() -> Ptr>(name.as_bytes()) };
        Ok(Self(getter.ok().context("the package has no such message")?()))
    }
}

/// The library stays open for good.
fn open(name: &str) -> Result<&'static Library> {
    // SAFETY: ROS's libraries may be loaded at any time.
    Ok(Box::leak(Box::new(unsafe { Library::open(Some(name), RTLD_LAZY | RTLD_GLOBAL) }?)))
}

/// # Safety
/// `text` must end in a zero.
pub unsafe fn text(text: *const c_char) -> String {
    unsafe { CStr::from_ptr(text) }.to_string_lossy().into()
}
