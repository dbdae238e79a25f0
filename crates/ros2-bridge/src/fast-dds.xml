<?xml version="1.0" encoding="UTF-8"?>
<!-- For Fast DDS 2. From Kilted on, the three tags within <times> are written as in heartbeat_period. -->
<profiles xmlns="http://www.eprosima.com">
  <!-- The robot's publishers keep their messages through a pause of the bridge that is this long. The default is 20 s. -->
  <participant profile_name="rille" is_default_profile="true">
    <rtps><builtin><discovery_config>
      <leaseDuration><sec>50</sec></leaseDuration>
    </discovery_config></builtin></rtps>
  </participant>
  <!-- Each batch of a backlog waits this long for its acknowledgements. The default is 3 s. -->
  <data_writer profile_name="rille_writer" is_default_profile="true">
    <times><heartbeatPeriod><sec>0</sec><nanosec>50000000</nanosec></heartbeatPeriod></times>
  </data_writer>
  <!-- A message that came before its publisher was found is asked for at once, as that may be about to end.
       The defaults are 70 ms and 5 ms. -->
  <data_reader profile_name="rille_reader" is_default_profile="true">
    <times>
      <initialAcknackDelay><sec>0</sec><nanosec>1000000</nanosec></initialAcknackDelay>
      <heartbeatResponseDelay><sec>0</sec><nanosec>1000000</nanosec></heartbeatResponseDelay>
    </times>
  </data_reader>
</profiles>
