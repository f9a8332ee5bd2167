//! Giving a directory an access list of its own, which all that is in it inherits.

use std::io;
use std::os::windows::io::{AsRawHandle, FromRawHandle, OwnedHandle};
use std::path::Path;
use std::ptr::{null, null_mut};

use windows_sys::Win32::Foundation::LocalFree;
use windows_sys::Win32::Security::Authorization::{
    ConvertSidToStringSidW, ConvertStringSecurityDescriptorToSecurityDescriptorW,
    GetNamedSecurityInfoW, SDDL_REVISION_1, SE_FILE_OBJECT, SetNamedSecurityInfoW,
};
use windows_sys::Win32::Security::{
    DACL_SECURITY_INFORMATION, GetSecurityDescriptorControl, GetSecurityDescriptorDacl,
    GetTokenInformation, PROTECTED_DACL_SECURITY_INFORMATION, SE_DACL_PROTECTED, TOKEN_QUERY,
    TOKEN_USER, TokenUser,
};
use windows_sys::Win32::System::Threading::{GetCurrentProcess, OpenProcessToken};

use super::{checked, wide};

/// Memory that the system has allocated for its answer.
struct Answer<T>(*mut T);

impl<T> Drop for Answer<T> {
    fn drop(&mut self) {
        // SAFETY: it is null, or from a call whose answer is to be freed in this way.
        unsafe { LocalFree(self.0.cast()) };
    }
}

/// Leaves `directory` to this user, the system and the administrators. One that has a list of its own keeps that, or an
/// administrator's command would shut a service out of its folder.
pub(super) fn shut_others_out(directory: &Path) -> io::Result<()> {
    let name = wide(directory);
    if has_own_list(&name)? {
        return Ok(());
    }
    let entries = [&own_user()?, "SY", "BA"].map(|user| format!("(A;OICI;FA;;;{user})"));
    let text = wide(format!("D:P{}", entries.concat()));
    let (mut descriptor, mut list) = (Answer(null_mut()), null_mut());
    let parts = DACL_SECURITY_INFORMATION | PROTECTED_DACL_SECURITY_INFORMATION;
    // SAFETY: the texts end with zeros, and `list` points into `descriptor`, which outlives its use.
    unsafe {
        checked(ConvertStringSecurityDescriptorToSecurityDescriptorW(
            text.as_ptr(),
            SDDL_REVISION_1,
            &mut descriptor.0,
            null_mut(),
        ))?;
        checked(GetSecurityDescriptorDacl(
            descriptor.0,
            &mut 0,
            &mut list,
            &mut 0,
        ))?;
        outcome(SetNamedSecurityInfoW(
            name.as_ptr(),
            SE_FILE_OBJECT,
            parts,
            null_mut(),
            null_mut(),
            list,
            null(),
        ))
    }
}

/// Whether the file inherits no rights from its directory.
fn has_own_list(name: &[u16]) -> io::Result<bool> {
    let (mut descriptor, mut control) = (Answer(null_mut()), 0);
    // SAFETY: the name ends with a zero, and the second call is made only with a descriptor from the first.
    unsafe {
        outcome(GetNamedSecurityInfoW(
            name.as_ptr(),
            SE_FILE_OBJECT,
            DACL_SECURITY_INFORMATION,
            null_mut(),
            null_mut(),
            null_mut(),
            null_mut(),
            &mut descriptor.0,
        ))?;
        checked(GetSecurityDescriptorControl(
            descriptor.0,
            &mut control,
            &mut 0,
        ))?;
    }
    Ok(control & SE_DACL_PROTECTED != 0)
}

/// The identifier of this process's user, as text.
fn own_user() -> io::Result<String> {
    // An identifier has at most 68 bytes, which follow the structure that points to it.
    let (mut token, mut user, mut text) = (null_mut(), [0_usize; 16], Answer(null_mut()));
    // SAFETY: each call is made only with what the one before has filled in. `user` is aligned for a TOKEN_USER.
    unsafe {
        checked(OpenProcessToken(
            GetCurrentProcess(),
            TOKEN_QUERY,
            &mut token,
        ))?;
        let (token, bytes) = (
            OwnedHandle::from_raw_handle(token),
            size_of_val(&user) as u32,
        );
        checked(GetTokenInformation(
            token.as_raw_handle(),
            TokenUser,
            user.as_mut_ptr().cast(),
            bytes,
            &mut 0,
        ))?;
        checked(ConvertSidToStringSidW(
            (*user.as_ptr().cast::<TOKEN_USER>()).User.Sid,
            &mut text.0,
        ))?;
        let units = (0..)
            .map(|at| *text.0.add(at))
            .take_while(|unit| *unit != 0);
        Ok(String::from_utf16_lossy(&Vec::from_iter(units)))
    }
}

/// The outcome of a call that returns its error's code.
fn outcome(code: u32) -> io::Result<()> {
    match code {
        0 => Ok(()),
        _ => Err(io::Error::from_raw_os_error(code.cast_signed())),
    }
}
