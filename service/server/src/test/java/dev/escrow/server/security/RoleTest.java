package dev.escrow.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RoleTest {
  @ParameterizedTest
  @EnumSource
  void aReaderMayMakeExactlyTheCallsThatChangeNothing(Call.Kind kind) {
    assertThat(Role.READ.allows(kind)).isEqualTo(!new Call(kind, "acme", "job", 1).writes());
  }

  @ParameterizedTest
  @EnumSource
  void onlyABuyerOrAnAdministratorMayAddUnits(Role role) {
    assertThat(role.allows(Call.Kind.PURCHASE))
        .isEqualTo(role == Role.PURCHASE || role == Role.ADMIN);
  }
}
